ground: {node: 35}
relays:
  - {name: r0, node: 37, storage: 201208574}
clusters:
  - {name: c0, node: 3, machines: 3, quota: 2000000000}
  - {name: c1, node: 23, machines: 3, quota: 2000000000}
  - {name: c2, node: 44, machines: 2, quota: 2000000000}
