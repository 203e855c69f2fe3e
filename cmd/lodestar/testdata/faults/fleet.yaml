ground: {node: 1}
relays:
  - {name: orbiter, node: 2, storage: 100MB}
clusters:
  - {name: mars, node: 3, machines: 3, quota: 100MB}
