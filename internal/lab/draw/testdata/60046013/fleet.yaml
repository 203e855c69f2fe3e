ground: {node: 13}
relays:
  - {name: r0, node: 1, storage: 43308885}
clusters:
  - {name: c0, node: 25, machines: 3, quota: 2000000000}
  - {name: c1, node: 22, machines: 3, quota: 2000000000}
