ground: {node: 31}
relays:
  - {name: r0, node: 27, storage: 25700791}
  - {name: r1, node: 36, storage: 80285134}
  - {name: r2, node: 48, storage: 13771241}
clusters:
  - {name: c0, node: 24, machines: 4, quota: 2000000000}
  - {name: c1, node: 33, machines: 6, quota: 2000000000}
  - {name: c2, node: 34, machines: 5, quota: 2000000000}
