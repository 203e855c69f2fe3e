ground: {node: 14}
relays:
  - {name: r0, node: 43, storage: 42054175}
  - {name: r1, node: 5, storage: 25631320}
clusters:
  - {name: c0, node: 37, machines: 5, quota: 2000000000}
  - {name: c1, node: 8, machines: 3, quota: 2000000000}
  - {name: c2, node: 45, machines: 5, quota: 2000000000}
