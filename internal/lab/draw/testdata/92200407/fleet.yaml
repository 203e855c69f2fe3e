ground: {node: 44}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.4.2], budget: 30MB/month, cost: 6/MB}], node: 4, storage: 237152353}
  - {name: r1, node: 19, storage: 36880454}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, cost: 6/MB}], node: 35, machines: 2, quota: 2000000000}
