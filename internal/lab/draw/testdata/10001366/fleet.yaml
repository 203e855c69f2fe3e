ground: {node: 41}
relays:
  - {name: r0, node: 31, storage: 10632731}
clusters:
  - {name: c0, node: 25, machines: 4, quota: 2000000000}
