ground: {node: 2}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.11.2], budget: 30MB/month, standby: true}], node: 11, storage: 18456910}
  - {name: r1, node: 39, storage: 103188286}
  - {name: r2, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 2MB/day}], node: 9, storage: 110156342}
clusters:
  - {name: c0, bearers: [{name: lte, to: r2, standby: false}, {name: sat, to: r2, seenFrom: [127.65.36.2], budget: 30MB/month, standby: true, cost: 6/MB}], node: 36, machines: 2, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r1, standby: false}, {name: sat, to: r1, seenFrom: [127.65.20.2], budget: 30MB/month, cost: 6/MB}], node: 20, machines: 5, quota: 2000000000}
  - {name: c2, node: 23, machines: 2, quota: 2000000000}
