ground: {node: 43}
relays:
  - {name: r0, node: 21, storage: 14301260}
  - {name: r1, node: 14, storage: 27470581}
clusters:
  - {name: c0, node: 47, machines: 3, quota: 2000000000}
  - {name: c1, node: 38, machines: 5, quota: 2000000000}
