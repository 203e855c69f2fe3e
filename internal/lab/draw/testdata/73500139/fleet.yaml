ground: {node: 36}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 2MB/day, cost: 6/MB, carries: all}], node: 13, storage: 27212702}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 35, machines: 1, quota: 2000000000}
