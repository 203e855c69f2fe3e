ground: {node: 48}
relays:
  - {name: r0, node: 7, storage: 95873689}
  - {name: r1, node: 8, storage: 18157897}
  - {name: r2, node: 22, storage: 258251668}
clusters:
  - {name: c0, node: 45, machines: 6, quota: 2000000000}
