ground: {node: 50}
relays:
  - {name: r0, node: 28, storage: 70869996}
  - {name: r1, node: 22, storage: 224780269}
clusters:
  - {name: c0, node: 26, machines: 5, quota: 2000000000}
  - {name: c1, node: 24, machines: 1, quota: 2000000000}
