ground: {node: 2}
relays:
  - {name: r0, node: 32, storage: 38074502}
clusters:
  - {name: c0, node: 3, machines: 6, quota: 2000000000}
  - {name: c1, node: 19, machines: 6, quota: 2000000000}
