ground: {node: 41}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false, limit: 60kB/s}, {name: sat, to: ground, seenFrom: [127.65.37.2], budget: 30MB/month, standby: true, carries: urgent}], node: 37, storage: 95367842}
clusters:
  - {name: c0, node: 35, machines: 2, quota: 2000000000}
  - {name: c1, node: 30, machines: 6, quota: 2000000000}
