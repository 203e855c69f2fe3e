ground: {node: 33}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true}], node: 48, storage: 40778689}
  - {name: r1, node: 31, storage: 220670289}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.18.2], budget: 30MB/month, carries: urgent}], node: 18, machines: 5, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 34, machines: 4, quota: 2000000000}
