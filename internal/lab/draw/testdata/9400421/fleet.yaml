ground: {node: 12}
relays:
  - {name: r0, node: 50, storage: 182414639}
  - {name: r1, node: 45, storage: 162408965}
  - {name: r2, node: 48, storage: 116477251}
clusters:
  - {name: c0, node: 27, machines: 5, quota: 2000000000}
  - {name: c1, node: 42, machines: 5, quota: 2000000000}
  - {name: c2, node: 6, machines: 2, quota: 2000000000}
