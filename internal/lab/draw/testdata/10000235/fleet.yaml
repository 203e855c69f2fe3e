ground: {node: 25}
relays:
  - {name: r0, node: 32, storage: 160558761}
  - {name: r1, node: 9, storage: 15532418}
  - {name: r2, node: 5, storage: 222871354}
clusters:
  - {name: c0, node: 34, machines: 6, quota: 2000000000}
  - {name: c1, node: 39, machines: 6, quota: 2000000000}
  - {name: c2, node: 11, machines: 4, quota: 2000000000}
