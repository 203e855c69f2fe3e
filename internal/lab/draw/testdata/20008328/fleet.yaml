ground: {node: 18}
relays:
  - {name: r0, node: 15, storage: 27755211}
  - {name: r1, node: 49, storage: 197994954}
clusters:
  - {name: c0, node: 1, machines: 6, quota: 2000000000}
  - {name: c1, node: 7, machines: 3, quota: 2000000000}
