ground: {node: 30}
relays:
  - {name: r0, node: 43, storage: 56401469}
clusters:
  - {name: c0, node: 48, machines: 4, quota: 2000000000}
  - {name: c1, node: 50, machines: 5, quota: 2000000000}
  - {name: c2, node: 21, machines: 3, quota: 2000000000}
