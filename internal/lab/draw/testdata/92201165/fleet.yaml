ground: {node: 48}
relays:
  - {name: r0, node: 36, storage: 25196859}
clusters:
  - {name: c0, node: 31, machines: 6, quota: 2000000000}
  - {name: c1, node: 49, machines: 3, quota: 2000000000}
  - {name: c2, node: 10, machines: 3, quota: 2000000000}
