ground: {node: 10}
relays:
  - {name: r0, node: 28, storage: 47147967}
  - {name: r1, node: 46, storage: 101709386}
  - {name: r2, node: 19, storage: 38652459}
clusters:
  - {name: c0, node: 23, machines: 5, quota: 2000000000}
  - {name: c1, node: 4, machines: 5, quota: 2000000000}
  - {name: c2, node: 39, machines: 2, quota: 2000000000}
