ground: {node: 31}
relays:
  - {name: r0, node: 19, storage: 117053763}
clusters:
  - {name: c0, node: 41, machines: 6, quota: 2000000000}
  - {name: c1, node: 13, machines: 6, quota: 2000000000}
