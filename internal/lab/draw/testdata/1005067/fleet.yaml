ground: {node: 44}
relays:
  - {name: r0, node: 23, storage: 230769833}
  - {name: r1, node: 42, storage: 34185659}
  - {name: r2, node: 24, storage: 10782290}
clusters:
  - {name: c0, node: 36, machines: 6, quota: 2000000000}
  - {name: c1, node: 12, machines: 4, quota: 2000000000}
  - {name: c2, node: 26, machines: 5, quota: 2000000000}
