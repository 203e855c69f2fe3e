ground: {node: 13}
relays:
  - {name: r0, node: 45, storage: 198654890}
  - {name: r1, node: 4, storage: 115965663}
  - {name: r2, node: 17, storage: 14176749}
clusters:
  - {name: c0, node: 12, machines: 3, quota: 2000000000}
  - {name: c1, node: 19, machines: 4, quota: 2000000000}
