ground: {node: 41}
relays:
  - {name: r0, node: 1, storage: 13076022}
  - {name: r1, node: 12, storage: 13343303}
  - {name: r2, node: 49, storage: 43062746}
clusters:
  - {name: c0, node: 28, machines: 5, quota: 2000000000}
  - {name: c1, node: 21, machines: 2, quota: 2000000000}
