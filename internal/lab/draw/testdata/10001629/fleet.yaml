ground: {node: 24}
relays:
  - {name: r0, node: 14, storage: 221048570}
clusters:
  - {name: c0, node: 34, machines: 3, quota: 2000000000}
  - {name: c1, node: 13, machines: 6, quota: 2000000000}
  - {name: c2, node: 38, machines: 6, quota: 2000000000}
