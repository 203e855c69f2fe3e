ground: {node: 14}
relays:
  - {name: r0, node: 23, storage: 30420077}
  - {name: r1, node: 38, storage: 16367429}
  - {name: r2, node: 30, storage: 241584876}
clusters:
  - {name: c0, node: 8, machines: 6, quota: 2000000000}
  - {name: c1, node: 3, machines: 5, quota: 2000000000}
