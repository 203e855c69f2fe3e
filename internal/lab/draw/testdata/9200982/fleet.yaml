ground: {node: 45}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 42, storage: 39133843}
clusters:
  - {name: c0, bearers: [{name: lte, to: ground, standby: false, limit: 60kB/s}, {name: sat, to: ground, seenFrom: [127.65.34.2], budget: 30MB/month, cost: 6/MB}], node: 34, machines: 1, quota: 2000000000}
