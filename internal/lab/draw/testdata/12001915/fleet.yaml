ground: {node: 42}
relays:
  - {name: r0, node: 16, storage: 195894550}
  - {name: r1, node: 11, storage: 86536716}
  - {name: r2, node: 12, storage: 14259959}
clusters:
  - {name: c0, node: 22, machines: 5, quota: 2000000000}
