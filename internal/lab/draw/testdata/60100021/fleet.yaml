ground: {node: 8}
relays:
  - {name: r0, node: 15, storage: 186613230}
  - {name: r1, node: 30, storage: 131550612}
clusters:
  - {name: c0, node: 42, machines: 4, quota: 2000000000}
  - {name: c1, node: 50, machines: 3, quota: 2000000000}
  - {name: c2, node: 35, machines: 6, quota: 2000000000}
