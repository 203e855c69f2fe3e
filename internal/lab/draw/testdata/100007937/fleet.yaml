ground: {node: 22}
relays:
  - {name: r0, node: 4, storage: 164958356}
  - {name: r1, node: 20, storage: 69779718}
clusters:
  - {name: c0, node: 6, machines: 3, quota: 2000000000}
  - {name: c1, node: 45, machines: 5, quota: 2000000000}
  - {name: c2, node: 31, machines: 4, quota: 2000000000}
