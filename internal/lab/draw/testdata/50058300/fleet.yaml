ground: {node: 39}
relays:
  - {name: r0, node: 31, storage: 19615810}
  - {name: r1, node: 12, storage: 42391348}
  - {name: r2, node: 21, storage: 14797630}
clusters:
  - {name: c0, node: 1, machines: 5, quota: 2000000000}
