ground: {node: 1}
relays:
  - {name: r0, node: 49, storage: 67793781}
clusters:
  - {name: c0, node: 34, machines: 6, quota: 2000000000}
  - {name: c1, node: 24, machines: 4, quota: 2000000000}
  - {name: c2, node: 2, machines: 6, quota: 2000000000}
