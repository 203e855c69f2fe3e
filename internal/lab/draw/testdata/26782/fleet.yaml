ground: {node: 4}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.22.2], budget: 30MB/month, standby: true, carries: urgent}], node: 22, storage: 44117526}
clusters:
  - {name: c0, node: 24, machines: 1, quota: 2000000000}
  - {name: c1, node: 21, machines: 2, quota: 2000000000}
  - {name: c2, bearers: [{name: lte, to: r0, standby: false, limit: 60kB/s}, {name: sat, to: r0, seenFrom: [127.65.10.2], budget: 30MB/month, standby: true, cost: 6/MB, carries: all}], node: 10, machines: 6, quota: 2000000000}
