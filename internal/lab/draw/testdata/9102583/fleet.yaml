ground: {node: 28}
relays:
  - {name: r0, node: 39, storage: 183753971}
clusters:
  - {name: c0, node: 22, machines: 6, quota: 2000000000}
