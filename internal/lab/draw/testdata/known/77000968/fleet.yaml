ground: {node: 33}
relays:
  - {name: r0, node: 32, storage: 162518757}
  - {name: r1, node: 2, storage: 12881623}
clusters:
  - {name: c0, node: 4, machines: 4, quota: 2000000000}
  - {name: c1, node: 8, machines: 1, quota: 2000000000}
  - {name: c2, node: 47, machines: 5, quota: 2000000000}
