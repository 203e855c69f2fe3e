ground: {node: 21}
relays:
  - {name: r0, node: 15, storage: 99719749}
  - {name: r1, node: 32, storage: 254443613}
clusters:
  - {name: c0, node: 47, machines: 3, quota: 2000000000}
  - {name: c1, node: 7, machines: 3, quota: 2000000000}
  - {name: c2, node: 1, machines: 6, quota: 2000000000}
