ground: {node: 10}
relays:
  - {name: r0, node: 15, storage: 11560267}
  - {name: r1, node: 31, storage: 128395293}
clusters:
  - {name: c0, node: 41, machines: 4, quota: 2000000000}
