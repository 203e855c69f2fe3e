ground: {node: 8}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 11, storage: 111249534}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.42.2], budget: 30MB/month, cost: 6/MB, carries: all}], node: 42, machines: 2, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 2MB/day, carries: urgent}], node: 14, machines: 5, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 30MB/month}], node: 32, machines: 6, quota: 2000000000}
