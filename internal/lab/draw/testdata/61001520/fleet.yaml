ground: {node: 46}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false, limit: 60kB/s}, {name: sat, to: ground, seenFrom: [127.65.23.2], budget: 30MB/month, carries: urgent}], node: 23, storage: 38615313}
  - {name: r1, node: 18, storage: 197256061}
  - {name: r2, node: 44, storage: 15192105}
clusters:
  - {name: c0, node: 5, machines: 2, quota: 2000000000}
  - {name: c1, node: 32, machines: 3, quota: 2000000000}
