ground: {node: 18}
relays:
  - {name: r0, node: 6, storage: 29245485}
clusters:
  - {name: c0, node: 24, machines: 4, quota: 2000000000}
  - {name: c1, node: 36, machines: 6, quota: 2000000000}
  - {name: c2, node: 47, machines: 3, quota: 2000000000}
