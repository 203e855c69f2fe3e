ground: {node: 49}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, cost: 6/MB, carries: all}], node: 30, storage: 10310089}
  - {name: r1, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 8MB/day, standby: true, cost: 6/MB, carries: all}], node: 47, storage: 202131608}
clusters:
  - {name: c0, node: 11, machines: 2, quota: 2000000000}
