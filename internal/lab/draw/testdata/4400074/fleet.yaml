ground: {node: 12}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, carries: urgent}], node: 11, storage: 60930789}
  - {name: r1, node: 6, storage: 38027791}
  - {name: r2, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 26, storage: 10743793}
clusters:
  - {name: c0, bearers: [{name: lte, to: r2, via: wwan0}, {name: sat, to: r2, via: eth2, budget: 30MB/month, cost: 6/MB, carries: all}], node: 16, machines: 2, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true}], node: 8, machines: 4, quota: 2000000000}
  - {name: c2, node: 32, machines: 3, quota: 2000000000}
