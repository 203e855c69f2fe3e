ground: {node: 50}
relays:
  - {name: r0, node: 40, storage: 38886397}
  - {name: r1, node: 15, storage: 19336679}
  - {name: r2, node: 41, storage: 106485705}
clusters:
  - {name: c0, node: 8, machines: 3, quota: 2000000000}
  - {name: c1, node: 34, machines: 2, quota: 2000000000}
