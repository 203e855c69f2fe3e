ground: {node: 50}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB, carries: all}], node: 26, storage: 13050749}
  - {name: r1, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.22.2], budget: 30MB/month, cost: 6/MB}], node: 22, storage: 118949387}
clusters:
  - {name: c0, node: 13, machines: 1, quota: 2000000000}
