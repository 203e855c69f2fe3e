ground: {node: 28}
relays:
  - {name: r0, node: 32, storage: 39783225}
  - {name: r1, node: 49, storage: 37831979}
  - {name: r2, node: 31, storage: 244449766}
clusters:
  - {name: c0, node: 7, machines: 3, quota: 2000000000}
