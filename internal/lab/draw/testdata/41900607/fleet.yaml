ground: {node: 29}
relays:
  - {name: r0, node: 37, storage: 12807527}
  - {name: r1, node: 44, storage: 13310757}
  - {name: r2, node: 50, storage: 26875067}
clusters:
  - {name: c0, node: 6, machines: 3, quota: 2000000000}
  - {name: c1, node: 48, machines: 5, quota: 2000000000}
