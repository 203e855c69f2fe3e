ground: {node: 3}
relays:
  - {name: r0, node: 42, storage: 87609091}
clusters:
  - {name: c0, node: 8, machines: 5, quota: 2000000000}
  - {name: c1, node: 16, machines: 1, quota: 2000000000}
  - {name: c2, node: 30, machines: 3, quota: 2000000000}
