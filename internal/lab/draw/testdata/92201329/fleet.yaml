ground: {node: 5}
relays:
  - {name: r0, node: 21, storage: 11287142}
  - {name: r1, node: 27, storage: 102070045}
clusters:
  - {name: c0, node: 22, machines: 6, quota: 2000000000}
  - {name: c1, node: 8, machines: 3, quota: 2000000000}
  - {name: c2, node: 42, machines: 1, quota: 2000000000}
