ground: {node: 37}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.17.2], budget: 30MB/month, carries: urgent}], node: 17, storage: 151522958}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 30MB/month, cost: 6/MB}], node: 48, machines: 3, quota: 2000000000}
  - {name: c1, node: 49, machines: 6, quota: 2000000000}
