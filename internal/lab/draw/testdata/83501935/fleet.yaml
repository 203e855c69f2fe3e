ground: {node: 40}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true}], node: 18, storage: 11501959}
  - {name: r1, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 30MB/month}], node: 45, storage: 33637485}
  - {name: r2, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 17, storage: 162707777}
clusters:
  - {name: c0, node: 39, machines: 3, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, cost: 6/MB, carries: all}], node: 10, machines: 4, quota: 2000000000}
