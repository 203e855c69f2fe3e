ground: {node: 1}
relays:
  - {name: r0, node: 40, storage: 170116893}
  - {name: r1, node: 18, storage: 82755771}
clusters:
  - {name: c0, node: 20, machines: 3, quota: 2000000000}
  - {name: c1, node: 17, machines: 6, quota: 2000000000}
  - {name: c2, node: 21, machines: 4, quota: 2000000000}
