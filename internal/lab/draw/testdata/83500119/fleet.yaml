ground: {node: 39}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.27.2], budget: 30MB/month, carries: urgent}], node: 27, storage: 16257032}
  - {name: r1, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.32.2], budget: 30MB/month, cost: 6/MB}], node: 32, storage: 184425097}
clusters:
  - {name: c0, node: 5, machines: 1, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, via: wwan0, limit: 60kB/s}, {name: sat, to: r0, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 37, machines: 3, quota: 2000000000}
