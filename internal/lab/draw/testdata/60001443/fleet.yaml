ground: {node: 37}
relays:
  - {name: r0, node: 31, storage: 181354128}
  - {name: r1, node: 27, storage: 72058836}
clusters:
  - {name: c0, node: 43, machines: 4, quota: 2000000000}
  - {name: c1, node: 15, machines: 5, quota: 2000000000}
  - {name: c2, node: 50, machines: 6, quota: 2000000000}
