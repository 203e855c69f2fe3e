ground: {node: 23}
relays:
  - {name: r0, node: 41, storage: 10080399}
clusters:
  - {name: c0, node: 45, machines: 4, quota: 2000000000}
  - {name: c1, node: 27, machines: 3, quota: 2000000000}
