ground: {node: 32}
relays:
  - {name: r0, node: 41, storage: 11623312}
  - {name: r1, node: 30, storage: 13658451}
  - {name: r2, node: 47, storage: 21264588}
clusters:
  - {name: c0, node: 8, machines: 6, quota: 2000000000}
  - {name: c1, node: 34, machines: 3, quota: 2000000000}
