ground: {node: 37}
relays:
  - {name: r0, node: 21, storage: 28152070}
clusters:
  - {name: c0, node: 27, machines: 3, quota: 2000000000}
