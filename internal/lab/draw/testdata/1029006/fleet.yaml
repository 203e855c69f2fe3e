ground: {node: 19}
relays:
  - {name: r0, node: 5, storage: 35126966}
  - {name: r1, node: 2, storage: 10425795}
clusters:
  - {name: c0, node: 47, machines: 3, quota: 2000000000}
  - {name: c1, node: 4, machines: 6, quota: 2000000000}
