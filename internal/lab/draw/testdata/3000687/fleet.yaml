ground: {node: 28}
relays:
  - {name: r0, node: 27, storage: 282347270}
clusters:
  - {name: c0, node: 13, machines: 4, quota: 2000000000}
  - {name: c1, node: 32, machines: 5, quota: 2000000000}
  - {name: c2, node: 45, machines: 4, quota: 2000000000}
