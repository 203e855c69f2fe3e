ground: {node: 32}
relays:
  - {name: r0, node: 11, storage: 60113604}
  - {name: r1, node: 19, storage: 55615145}
clusters:
  - {name: c0, node: 48, machines: 5, quota: 2000000000}
