ground: {node: 12}
relays:
  - {name: r0, node: 15, storage: 236679091}
  - {name: r1, node: 26, storage: 53596172}
  - {name: r2, node: 23, storage: 228438714}
clusters:
  - {name: c0, node: 30, machines: 5, quota: 2000000000}
  - {name: c1, node: 8, machines: 1, quota: 2000000000}
