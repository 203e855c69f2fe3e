ground: {node: 32}
relays:
  - {name: r0, node: 40, storage: 174644935}
  - {name: r1, node: 15, storage: 50619627}
  - {name: r2, node: 9, storage: 29568667}
clusters:
  - {name: c0, node: 23, machines: 5, quota: 2000000000}
  - {name: c1, node: 34, machines: 4, quota: 2000000000}
