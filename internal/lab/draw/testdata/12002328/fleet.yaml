ground: {node: 2}
relays:
  - {name: r0, node: 32, storage: 13171867}
  - {name: r1, node: 43, storage: 59411450}
  - {name: r2, node: 48, storage: 297623674}
clusters:
  - {name: c0, node: 34, machines: 5, quota: 2000000000}
