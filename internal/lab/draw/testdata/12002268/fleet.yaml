ground: {node: 37}
relays:
  - {name: r0, node: 34, storage: 129348947}
clusters:
  - {name: c0, node: 22, machines: 4, quota: 2000000000}
