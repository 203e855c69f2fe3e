ground: {node: 49}
relays:
  - {name: r0, node: 10, storage: 206343731}
clusters:
  - {name: c0, node: 6, machines: 3, quota: 2000000000}
  - {name: c1, node: 41, machines: 3, quota: 2000000000}
  - {name: c2, node: 4, machines: 3, quota: 2000000000}
