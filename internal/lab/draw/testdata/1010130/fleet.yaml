ground: {node: 30}
relays:
  - {name: r0, node: 23, storage: 10503986}
  - {name: r1, node: 13, storage: 84260175}
clusters:
  - {name: c0, node: 12, machines: 5, quota: 2000000000}
  - {name: c1, node: 33, machines: 4, quota: 2000000000}
  - {name: c2, node: 45, machines: 4, quota: 2000000000}
