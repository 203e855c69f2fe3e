ground: {node: 21}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false, limit: 60kB/s}, {name: sat, to: ground, seenFrom: [127.65.43.2], budget: 30MB/month, standby: true, cost: 6/MB, carries: all}], node: 43, storage: 28022875}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB, carries: all}], node: 17, machines: 3, quota: 2000000000}
