ground: {node: 42}
relays:
  - {name: r0, node: 6, storage: 24041592}
  - {name: r1, node: 31, storage: 14262077}
  - {name: r2, node: 11, storage: 152431141}
clusters:
  - {name: c0, node: 25, machines: 5, quota: 2000000000}
  - {name: c1, node: 38, machines: 2, quota: 2000000000}
