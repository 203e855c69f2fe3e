ground: {node: 23}
relays:
  - {name: r0, node: 50, storage: 68841313}
  - {name: r1, node: 47, storage: 11904985}
  - {name: r2, node: 28, storage: 16781415}
clusters:
  - {name: c0, node: 48, machines: 4, quota: 2000000000}
  - {name: c1, node: 49, machines: 3, quota: 2000000000}
  - {name: c2, node: 2, machines: 3, quota: 2000000000}
