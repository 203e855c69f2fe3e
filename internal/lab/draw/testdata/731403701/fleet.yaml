ground: {node: 47}
relays:
  - {name: r0, node: 44, storage: 178422724}
clusters:
  - {name: c0, node: 49, machines: 3, quota: 2000000000}
  - {name: c1, node: 19, machines: 4, quota: 2000000000}
