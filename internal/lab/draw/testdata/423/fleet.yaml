ground: {node: 6}
relays:
  - {name: r0, node: 14, storage: 51163955}
  - {name: r1, node: 12, storage: 33734232}
clusters:
  - {name: c0, node: 37, machines: 4, quota: 2000000000}
  - {name: c1, node: 5, machines: 6, quota: 2000000000}
