ground: {node: 12}
relays:
  - {name: r0, node: 35, storage: 248094945}
  - {name: r1, node: 16, storage: 238414594}
  - {name: r2, node: 33, storage: 39007859}
clusters:
  - {name: c0, node: 32, machines: 5, quota: 2000000000}
  - {name: c1, node: 11, machines: 4, quota: 2000000000}
  - {name: c2, node: 9, machines: 2, quota: 2000000000}
