ground: {node: 42}
relays:
  - {name: r0, node: 9, storage: 73844984}
  - {name: r1, node: 34, storage: 30212356}
  - {name: r2, node: 31, storage: 153197927}
clusters:
  - {name: c0, node: 20, machines: 3, quota: 2000000000}
  - {name: c1, node: 46, machines: 3, quota: 2000000000}
  - {name: c2, node: 29, machines: 3, quota: 2000000000}
