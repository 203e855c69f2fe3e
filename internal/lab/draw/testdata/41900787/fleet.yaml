ground: {node: 44}
relays:
  - {name: r0, node: 7, storage: 256624539}
  - {name: r1, node: 26, storage: 56115876}
clusters:
  - {name: c0, node: 9, machines: 3, quota: 2000000000}
  - {name: c1, node: 49, machines: 4, quota: 2000000000}
  - {name: c2, node: 5, machines: 5, quota: 2000000000}
