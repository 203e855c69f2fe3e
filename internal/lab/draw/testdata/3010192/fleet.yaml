ground: {node: 23}
relays:
  - {name: r0, node: 45, storage: 11836146}
  - {name: r1, node: 41, storage: 160926102}
  - {name: r2, node: 9, storage: 39745642}
clusters:
  - {name: c0, node: 27, machines: 5, quota: 2000000000}
