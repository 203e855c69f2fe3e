ground: {node: 25}
relays:
  - {name: r0, node: 36, storage: 18623087}
clusters:
  - {name: c0, node: 50, machines: 3, quota: 2000000000}
