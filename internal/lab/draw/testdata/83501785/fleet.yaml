ground: {node: 1}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 30MB/month, cost: 6/MB, carries: all}], node: 45, storage: 68045584}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 2MB/day, cost: 6/MB, carries: all}], node: 16, machines: 2, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.25.2], budget: 30MB/month, standby: true, cost: 6/MB, carries: all}], node: 25, machines: 6, quota: 2000000000}
  - {name: c2, node: 34, machines: 5, quota: 2000000000}
