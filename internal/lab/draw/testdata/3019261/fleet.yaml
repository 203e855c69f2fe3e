ground: {node: 31}
relays:
  - {name: r0, node: 35, storage: 20971747}
clusters:
  - {name: c0, node: 33, machines: 3, quota: 2000000000}
  - {name: c1, node: 22, machines: 4, quota: 2000000000}
  - {name: c2, node: 9, machines: 3, quota: 2000000000}
