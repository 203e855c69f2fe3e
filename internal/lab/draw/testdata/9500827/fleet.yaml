ground: {node: 32}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, cost: 6/MB}], node: 30, storage: 10926965}
clusters:
  - {name: c0, node: 16, machines: 3, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, standby: false, limit: 60kB/s}, {name: sat, to: r0, seenFrom: [127.65.15.2], budget: 30MB/month}], node: 15, machines: 2, quota: 2000000000}
