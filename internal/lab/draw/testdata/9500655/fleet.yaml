ground: {node: 40}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false, limit: 60kB/s}, {name: sat, to: ground, seenFrom: [127.65.32.2], budget: 30MB/month, carries: urgent}], node: 32, storage: 114787926}
  - {name: r1, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.4.2], budget: 30MB/month, carries: urgent}], node: 4, storage: 13081884}
  - {name: r2, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true}], node: 31, storage: 65118465}
clusters:
  - {name: c0, node: 6, machines: 4, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, standby: false}, {name: sat, to: r0, seenFrom: [127.65.13.2], budget: 30MB/month, carries: urgent}], node: 13, machines: 4, quota: 2000000000}
  - {name: c2, node: 14, machines: 1, quota: 2000000000}
