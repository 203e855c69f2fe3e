ground: {node: 32}
relays:
  - {name: r0, node: 25, storage: 15339897}
  - {name: r1, node: 36, storage: 23081093}
clusters:
  - {name: c0, node: 50, machines: 6, quota: 2000000000}
  - {name: c1, node: 30, machines: 3, quota: 2000000000}
