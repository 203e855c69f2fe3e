ground: {node: 13}
relays:
  - {name: r0, node: 44, storage: 26261859}
clusters:
  - {name: c0, node: 28, machines: 4, quota: 2000000000}
  - {name: c1, node: 1, machines: 6, quota: 2000000000}
