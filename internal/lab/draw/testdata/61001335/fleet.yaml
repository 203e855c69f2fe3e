ground: {node: 11}
relays:
  - {name: r0, node: 21, storage: 52542936}
  - {name: r1, node: 24, storage: 85498453}
clusters:
  - {name: c0, node: 12, machines: 3, quota: 2000000000}
  - {name: c1, node: 40, machines: 4, quota: 2000000000}
