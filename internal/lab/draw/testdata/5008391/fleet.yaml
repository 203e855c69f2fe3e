ground: {node: 18}
relays:
  - {name: r0, node: 6, storage: 24319739}
  - {name: r1, node: 50, storage: 22082639}
  - {name: r2, node: 49, storage: 49734028}
clusters:
  - {name: c0, node: 12, machines: 5, quota: 2000000000}
  - {name: c1, node: 2, machines: 5, quota: 2000000000}
  - {name: c2, node: 4, machines: 3, quota: 2000000000}
