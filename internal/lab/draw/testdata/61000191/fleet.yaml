ground: {node: 30}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, cost: 6/MB}], node: 14, storage: 162189281}
  - {name: r1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day}], node: 12, storage: 118188379}
  - {name: r2, node: 49, storage: 83505146}
clusters:
  - {name: c0, node: 18, machines: 2, quota: 2000000000}
  - {name: c1, node: 5, machines: 3, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r1, standby: false, limit: 60kB/s}, {name: sat, to: r1, seenFrom: [127.65.8.2], budget: 30MB/month, standby: true}], node: 8, machines: 3, quota: 2000000000}
