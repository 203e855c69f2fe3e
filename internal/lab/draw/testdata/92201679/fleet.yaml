ground: {node: 30}
relays:
  - {name: r0, node: 29, storage: 19268467}
clusters:
  - {name: c0, node: 40, machines: 4, quota: 2000000000}
