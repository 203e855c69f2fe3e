ground: {node: 43}
relays:
  - {name: r0, node: 17, storage: 52734347}
  - {name: r1, node: 33, storage: 123007193}
clusters:
  - {name: c0, node: 44, machines: 4, quota: 2000000000}
