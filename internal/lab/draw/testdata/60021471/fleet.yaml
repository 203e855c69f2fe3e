ground: {node: 13}
relays:
  - {name: r0, node: 36, storage: 145690359}
clusters:
  - {name: c0, node: 27, machines: 4, quota: 2000000000}
