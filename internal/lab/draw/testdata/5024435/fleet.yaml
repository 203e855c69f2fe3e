ground: {node: 31}
relays:
  - {name: r0, node: 49, storage: 125642455}
clusters:
  - {name: c0, node: 14, machines: 3, quota: 2000000000}
  - {name: c1, node: 30, machines: 4, quota: 2000000000}
  - {name: c2, node: 13, machines: 6, quota: 2000000000}
