ground: {node: 35}
relays:
  - {name: r0, node: 22, storage: 84822507}
  - {name: r1, node: 4, storage: 44319024}
clusters:
  - {name: c0, node: 40, machines: 3, quota: 2000000000}
  - {name: c1, node: 44, machines: 5, quota: 2000000000}
  - {name: c2, node: 37, machines: 3, quota: 2000000000}
