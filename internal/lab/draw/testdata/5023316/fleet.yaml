ground: {node: 31}
relays:
  - {name: r0, node: 10, storage: 39538411}
  - {name: r1, node: 44, storage: 96544892}
  - {name: r2, node: 8, storage: 101633376}
clusters:
  - {name: c0, node: 2, machines: 3, quota: 2000000000}
  - {name: c1, node: 14, machines: 4, quota: 2000000000}
