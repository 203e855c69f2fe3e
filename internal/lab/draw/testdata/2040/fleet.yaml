ground: {node: 48}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true}], node: 16, storage: 141120036}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, cost: 6/MB, carries: all}], node: 28, machines: 1, quota: 2000000000}
  - {name: c1, node: 19, machines: 4, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 2MB/day, cost: 6/MB, carries: all}], node: 13, machines: 5, quota: 2000000000}
