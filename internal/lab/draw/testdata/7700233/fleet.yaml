ground: {node: 31}
relays:
  - {name: r0, node: 3, storage: 12305770}
clusters:
  - {name: c0, node: 29, machines: 5, quota: 2000000000}
  - {name: c1, node: 38, machines: 3, quota: 2000000000}
