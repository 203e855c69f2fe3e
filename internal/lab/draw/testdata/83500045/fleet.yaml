ground: {node: 44}
relays:
  - {name: r0, node: 6, storage: 10527144}
clusters:
  - {name: c0, node: 38, machines: 4, quota: 2000000000}
  - {name: c1, node: 28, machines: 4, quota: 2000000000}
