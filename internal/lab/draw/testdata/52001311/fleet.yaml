ground: {node: 4}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, carries: urgent}], node: 39, storage: 37531839}
clusters:
  - {name: c0, node: 18, machines: 3, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true}], node: 44, machines: 6, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 41, machines: 3, quota: 2000000000}
