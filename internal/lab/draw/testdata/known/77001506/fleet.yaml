ground: {node: 33}
relays:
  - {name: r0, node: 17, storage: 106669600}
  - {name: r1, node: 40, storage: 49153797}
clusters:
  - {name: c0, node: 38, machines: 6, quota: 2000000000}
  - {name: c1, node: 37, machines: 3, quota: 2000000000}
  - {name: c2, node: 18, machines: 1, quota: 2000000000}
