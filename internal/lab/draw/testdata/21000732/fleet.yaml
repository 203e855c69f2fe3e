ground: {node: 40}
relays:
  - {name: r0, node: 48, storage: 208897757}
  - {name: r1, node: 49, storage: 160965681}
clusters:
  - {name: c0, node: 22, machines: 3, quota: 2000000000}
  - {name: c1, node: 46, machines: 2, quota: 2000000000}
  - {name: c2, node: 3, machines: 4, quota: 2000000000}
