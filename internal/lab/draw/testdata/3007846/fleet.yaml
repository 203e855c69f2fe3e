ground: {node: 26}
relays:
  - {name: r0, node: 32, storage: 87768930}
clusters:
  - {name: c0, node: 19, machines: 5, quota: 2000000000}
  - {name: c1, node: 6, machines: 4, quota: 2000000000}
  - {name: c2, node: 13, machines: 6, quota: 2000000000}
