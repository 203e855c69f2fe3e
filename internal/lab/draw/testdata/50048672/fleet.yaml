ground: {node: 2}
relays:
  - {name: r0, node: 41, storage: 67343414}
  - {name: r1, node: 15, storage: 30324054}
  - {name: r2, node: 48, storage: 105693643}
clusters:
  - {name: c0, node: 19, machines: 3, quota: 2000000000}
  - {name: c1, node: 18, machines: 3, quota: 2000000000}
