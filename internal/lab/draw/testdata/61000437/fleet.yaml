ground: {node: 26}
relays:
  - {name: r0, node: 18, storage: 61865545}
  - {name: r1, node: 11, storage: 169803690}
clusters:
  - {name: c0, node: 38, machines: 4, quota: 2000000000}
  - {name: c1, node: 14, machines: 3, quota: 2000000000}
