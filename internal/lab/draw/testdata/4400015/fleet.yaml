ground: {node: 36}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 39, storage: 84093178}
  - {name: r1, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 2MB/day}], node: 33, storage: 34076858}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.49.2], budget: 30MB/month, standby: true, cost: 6/MB}], node: 49, machines: 1, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 18, machines: 3, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r1, standby: false, limit: 60kB/s}, {name: sat, to: r1, seenFrom: [127.65.46.2], budget: 30MB/month, standby: true, cost: 6/MB}], node: 46, machines: 1, quota: 2000000000}
