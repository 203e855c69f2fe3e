ground: {node: 1}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 21, storage: 157601794}
  - {name: r1, node: 37, storage: 16597404}
clusters:
  - {name: c0, node: 24, machines: 2, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 50, machines: 5, quota: 2000000000}
