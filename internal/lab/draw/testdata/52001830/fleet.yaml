ground: {node: 25}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.49.2], budget: 30MB/month, cost: 6/MB, carries: all}], node: 49, storage: 183227996}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 2MB/day, carries: urgent}], node: 29, machines: 1, quota: 2000000000}
  - {name: c1, node: 35, machines: 6, quota: 2000000000}
  - {name: c2, node: 22, machines: 4, quota: 2000000000}
