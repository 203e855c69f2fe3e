ground: {node: 1}
relays:
  - {name: r0, node: 45, storage: 45879255}
clusters:
  - {name: c0, node: 3, machines: 5, quota: 2000000000}
  - {name: c1, node: 16, machines: 6, quota: 2000000000}
