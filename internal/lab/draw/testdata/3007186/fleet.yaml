ground: {node: 13}
relays:
  - {name: r0, node: 49, storage: 124106007}
  - {name: r1, node: 26, storage: 47427419}
clusters:
  - {name: c0, node: 31, machines: 4, quota: 2000000000}
  - {name: c1, node: 10, machines: 5, quota: 2000000000}
