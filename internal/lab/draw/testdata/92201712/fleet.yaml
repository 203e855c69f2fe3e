ground: {node: 46}
relays:
  - {name: r0, node: 2, storage: 287340933}
  - {name: r1, node: 44, storage: 43417994}
clusters:
  - {name: c0, node: 8, machines: 4, quota: 2000000000}
  - {name: c1, node: 10, machines: 3, quota: 2000000000}
