ground: {node: 12}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB}], node: 50, storage: 290116348}
clusters:
  - {name: c0, node: 26, machines: 4, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true}], node: 1, machines: 4, quota: 2000000000}
