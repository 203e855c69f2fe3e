ground: {node: 31}
relays:
  - {name: r0, node: 29, storage: 27669239}
clusters:
  - {name: c0, node: 19, machines: 5, quota: 2000000000}
  - {name: c1, node: 35, machines: 4, quota: 2000000000}
  - {name: c2, node: 48, machines: 4, quota: 2000000000}
