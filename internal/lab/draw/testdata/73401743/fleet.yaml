ground: {node: 24}
relays:
  - {name: r0, node: 22, storage: 25404263}
clusters:
  - {name: c0, node: 39, machines: 3, quota: 2000000000}
  - {name: c1, node: 15, machines: 5, quota: 2000000000}
  - {name: c2, node: 36, machines: 3, quota: 2000000000}
