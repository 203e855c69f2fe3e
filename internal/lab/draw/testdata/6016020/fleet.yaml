ground: {node: 15}
relays:
  - {name: r0, node: 33, storage: 13186155}
clusters:
  - {name: c0, node: 23, machines: 6, quota: 2000000000}
  - {name: c1, node: 34, machines: 6, quota: 2000000000}
  - {name: c2, node: 38, machines: 3, quota: 2000000000}
