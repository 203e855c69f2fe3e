ground: {node: 38}
relays:
  - {name: r0, node: 36, storage: 46830508}
  - {name: r1, node: 18, storage: 23069960}
clusters:
  - {name: c0, node: 25, machines: 4, quota: 2000000000}
  - {name: c1, node: 10, machines: 6, quota: 2000000000}
  - {name: c2, node: 34, machines: 6, quota: 2000000000}
