ground: {node: 8}
relays:
  - {name: r0, node: 5, storage: 39277598}
clusters:
  - {name: c0, node: 14, machines: 4, quota: 2000000000}
  - {name: c1, node: 38, machines: 6, quota: 2000000000}
