ground: {node: 50}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month}], node: 15, storage: 11681224}
  - {name: r1, node: 47, storage: 12220909}
clusters:
  - {name: c0, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 8MB/day, carries: urgent}], node: 31, machines: 3, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.32.2], budget: 30MB/month, cost: 6/MB, carries: all}], node: 32, machines: 5, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB}], node: 46, machines: 5, quota: 2000000000}
