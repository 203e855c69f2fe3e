ground: {node: 16}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 18, storage: 17769405}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, carries: urgent}], node: 41, machines: 3, quota: 2000000000}
