ground: {node: 12}
relays:
  - {name: r0, node: 49, storage: 173153407}
clusters:
  - {name: c0, node: 4, machines: 3, quota: 2000000000}
  - {name: c1, node: 20, machines: 6, quota: 2000000000}
  - {name: c2, node: 2, machines: 6, quota: 2000000000}
