ground: {node: 38}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true}], node: 22, storage: 36458454}
  - {name: r1, node: 12, storage: 62818265}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true}], node: 25, machines: 1, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB}], node: 39, machines: 6, quota: 2000000000}
  - {name: c2, node: 40, machines: 3, quota: 2000000000}
