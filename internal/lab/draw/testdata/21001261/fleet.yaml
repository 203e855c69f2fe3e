ground: {node: 2}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB, carries: all}], node: 31, storage: 183296455}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.4.2], budget: 30MB/month, standby: true, cost: 6/MB, carries: all}], node: 4, machines: 2, quota: 2000000000}
