ground: {node: 26}
relays:
  - {name: r0, node: 40, storage: 58854311}
  - {name: r1, node: 38, storage: 163787830}
  - {name: r2, node: 8, storage: 195898095}
clusters:
  - {name: c0, node: 16, machines: 5, quota: 2000000000}
