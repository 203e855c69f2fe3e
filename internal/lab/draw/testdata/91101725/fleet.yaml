ground: {node: 18}
relays:
  - {name: r0, node: 45, storage: 94210560}
clusters:
  - {name: c0, node: 50, machines: 3, quota: 2000000000}
  - {name: c1, node: 41, machines: 3, quota: 2000000000}
