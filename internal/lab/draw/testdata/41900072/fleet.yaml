ground: {node: 50}
relays:
  - {name: r0, node: 25, storage: 13545446}
  - {name: r1, node: 34, storage: 268077133}
clusters:
  - {name: c0, node: 42, machines: 5, quota: 2000000000}
  - {name: c1, node: 10, machines: 5, quota: 2000000000}
  - {name: c2, node: 38, machines: 1, quota: 2000000000}
