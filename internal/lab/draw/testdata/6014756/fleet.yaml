ground: {node: 1}
relays:
  - {name: r0, node: 50, storage: 50514806}
clusters:
  - {name: c0, node: 4, machines: 3, quota: 2000000000}
  - {name: c1, node: 43, machines: 3, quota: 2000000000}
