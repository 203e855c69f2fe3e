ground: {node: 36}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, carries: urgent}], node: 37, storage: 16820397}
  - {name: r1, node: 18, storage: 11910772}
  - {name: r2, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.40.2], budget: 30MB/month, carries: urgent}], node: 40, storage: 33333749}
clusters:
  - {name: c0, node: 24, machines: 5, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 8MB/day, carries: urgent}], node: 14, machines: 4, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r1, via: wwan0}, {name: sat, to: r1, via: eth2, budget: 30MB/month, standby: true, carries: urgent}], node: 33, machines: 5, quota: 2000000000}
