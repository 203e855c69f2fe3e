ground: {node: 37}
relays:
  - {name: r0, node: 33, storage: 15393798}
  - {name: r1, node: 11, storage: 23206614}
  - {name: r2, node: 4, storage: 17379731}
clusters:
  - {name: c0, node: 26, machines: 6, quota: 2000000000}
  - {name: c1, node: 16, machines: 5, quota: 2000000000}
