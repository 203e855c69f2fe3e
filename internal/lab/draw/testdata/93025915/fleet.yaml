ground: {node: 44}
relays:
  - {name: r0, node: 45, storage: 37876087}
  - {name: r1, node: 23, storage: 22140867}
  - {name: r2, node: 47, storage: 11331544}
clusters:
  - {name: c0, node: 10, machines: 3, quota: 2000000000}
  - {name: c1, node: 26, machines: 6, quota: 2000000000}
  - {name: c2, node: 40, machines: 4, quota: 2000000000}
