ground: {node: 17}
relays:
  - {name: r0, node: 13, storage: 24862093}
  - {name: r1, node: 9, storage: 10504635}
  - {name: r2, node: 14, storage: 259693244}
clusters:
  - {name: c0, node: 6, machines: 4, quota: 2000000000}
  - {name: c1, node: 3, machines: 4, quota: 2000000000}
  - {name: c2, node: 48, machines: 6, quota: 2000000000}
