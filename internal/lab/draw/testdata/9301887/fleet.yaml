ground: {node: 16}
relays:
  - {name: r0, node: 8, storage: 231188654}
  - {name: r1, node: 14, storage: 234004958}
clusters:
  - {name: c0, node: 6, machines: 5, quota: 2000000000}
  - {name: c1, node: 7, machines: 1, quota: 2000000000}
