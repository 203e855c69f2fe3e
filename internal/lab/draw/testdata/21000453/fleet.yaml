ground: {node: 2}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, cost: 6/MB}], node: 16, storage: 103713888}
  - {name: r1, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 10, storage: 10457199}
  - {name: r2, node: 28, storage: 164206715}
clusters:
  - {name: c0, bearers: [{name: lte, to: r2, via: wwan0}, {name: sat, to: r2, via: eth2, budget: 30MB/month, cost: 6/MB}], node: 48, machines: 1, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r0, standby: false, limit: 60kB/s}, {name: sat, to: r0, seenFrom: [127.65.41.2], budget: 30MB/month, standby: true, cost: 6/MB}], node: 41, machines: 3, quota: 2000000000}
