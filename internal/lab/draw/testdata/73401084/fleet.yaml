ground: {node: 33}
relays:
  - {name: r0, node: 23, storage: 280606487}
  - {name: r1, node: 26, storage: 142649405}
  - {name: r2, node: 32, storage: 14693407}
clusters:
  - {name: c0, node: 1, machines: 5, quota: 2000000000}
  - {name: c1, node: 8, machines: 1, quota: 2000000000}
  - {name: c2, node: 44, machines: 6, quota: 2000000000}
