ground: {node: 33}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.5.2], budget: 30MB/month}], node: 5, storage: 26466804}
  - {name: r1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 39, storage: 13455035}
clusters:
  - {name: c0, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 35, machines: 3, quota: 2000000000}
  - {name: c1, node: 40, machines: 4, quota: 2000000000}
