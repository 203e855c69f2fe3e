ground: {node: 11}
relays:
  - {name: r0, node: 4, storage: 139094550}
clusters:
  - {name: c0, node: 3, machines: 5, quota: 2000000000}
  - {name: c1, node: 35, machines: 6, quota: 2000000000}
