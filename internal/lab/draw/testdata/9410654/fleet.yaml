ground: {node: 22}
relays:
  - {name: r0, node: 4, storage: 103398137}
  - {name: r1, node: 33, storage: 103525851}
  - {name: r2, node: 7, storage: 85669849}
clusters:
  - {name: c0, node: 40, machines: 4, quota: 2000000000}
  - {name: c1, node: 12, machines: 1, quota: 2000000000}
  - {name: c2, node: 18, machines: 6, quota: 2000000000}
