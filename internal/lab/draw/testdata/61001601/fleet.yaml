ground: {node: 22}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, carries: urgent}], node: 30, storage: 65449738}
clusters:
  - {name: c0, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 8MB/day, standby: true}], node: 28, machines: 2, quota: 2000000000}
  - {name: c1, node: 33, machines: 3, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 5, machines: 1, quota: 2000000000}
