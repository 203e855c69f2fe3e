ground: {node: 3}
relays:
  - {name: r0, node: 16, storage: 199860937}
  - {name: r1, node: 47, storage: 52038085}
clusters:
  - {name: c0, node: 26, machines: 3, quota: 2000000000}
  - {name: c1, node: 21, machines: 3, quota: 2000000000}
  - {name: c2, node: 4, machines: 4, quota: 2000000000}
