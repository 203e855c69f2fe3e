ground: {node: 29}
relays:
  - {name: r0, node: 33, storage: 21481078}
clusters:
  - {name: c0, node: 10, machines: 3, quota: 2000000000}
