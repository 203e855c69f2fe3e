ground: {node: 45}
relays:
  - {name: r0, node: 8, storage: 36381574}
  - {name: r1, node: 26, storage: 18850189}
  - {name: r2, node: 6, storage: 13137151}
clusters:
  - {name: c0, node: 37, machines: 4, quota: 2000000000}
  - {name: c1, node: 47, machines: 6, quota: 2000000000}
  - {name: c2, node: 5, machines: 5, quota: 2000000000}
