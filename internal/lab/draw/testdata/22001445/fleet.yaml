ground: {node: 20}
relays:
  - {name: r0, node: 41, storage: 143484070}
  - {name: r1, node: 35, storage: 52013564}
clusters:
  - {name: c0, node: 39, machines: 5, quota: 2000000000}
