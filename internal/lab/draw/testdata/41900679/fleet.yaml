ground: {node: 21}
relays:
  - {name: r0, node: 10, storage: 187595771}
clusters:
  - {name: c0, node: 15, machines: 3, quota: 2000000000}
  - {name: c1, node: 3, machines: 3, quota: 2000000000}
  - {name: c2, node: 50, machines: 4, quota: 2000000000}
