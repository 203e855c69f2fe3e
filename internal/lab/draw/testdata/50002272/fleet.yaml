ground: {node: 6}
relays:
  - {name: r0, node: 17, storage: 43621770}
  - {name: r1, node: 2, storage: 115555404}
clusters:
  - {name: c0, node: 20, machines: 4, quota: 2000000000}
  - {name: c1, node: 39, machines: 5, quota: 2000000000}
