ground: {node: 21}
relays:
  - {name: r0, node: 5, storage: 14519398}
clusters:
  - {name: c0, node: 10, machines: 5, quota: 2000000000}
  - {name: c1, node: 31, machines: 6, quota: 2000000000}
  - {name: c2, node: 36, machines: 4, quota: 2000000000}
