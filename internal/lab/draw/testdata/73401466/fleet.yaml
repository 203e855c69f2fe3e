ground: {node: 50}
relays:
  - {name: r0, node: 32, storage: 10103524}
  - {name: r1, node: 23, storage: 268935933}
  - {name: r2, node: 43, storage: 11701782}
clusters:
  - {name: c0, node: 21, machines: 3, quota: 2000000000}
  - {name: c1, node: 1, machines: 3, quota: 2000000000}
  - {name: c2, node: 29, machines: 1, quota: 2000000000}
