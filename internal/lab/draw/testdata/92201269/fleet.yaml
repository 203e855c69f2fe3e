ground: {node: 45}
relays:
  - {name: r0, node: 22, storage: 56160277}
  - {name: r1, node: 34, storage: 137226516}
clusters:
  - {name: c0, node: 36, machines: 4, quota: 2000000000}
  - {name: c1, node: 33, machines: 3, quota: 2000000000}
