ground: {node: 33}
relays:
  - {name: r0, node: 19, storage: 12828610}
  - {name: r1, node: 32, storage: 21526572}
  - {name: r2, node: 26, storage: 11913380}
clusters:
  - {name: c0, node: 27, machines: 6, quota: 2000000000}
  - {name: c1, node: 1, machines: 3, quota: 2000000000}
  - {name: c2, node: 9, machines: 5, quota: 2000000000}
