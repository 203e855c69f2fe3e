ground: {node: 17}
relays:
  - {name: r0, node: 45, storage: 80355736}
  - {name: r1, node: 50, storage: 179651849}
clusters:
  - {name: c0, node: 36, machines: 4, quota: 2000000000}
  - {name: c1, node: 35, machines: 6, quota: 2000000000}
  - {name: c2, node: 4, machines: 1, quota: 2000000000}
