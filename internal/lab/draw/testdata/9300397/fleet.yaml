ground: {node: 24}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0, limit: 60kB/s}, {name: sat, to: ground, via: eth2, budget: 30MB/month, standby: true, cost: 6/MB}], node: 31, storage: 121939699}
  - {name: r1, bearers: [{name: lte, to: r0, via: wwan0}, {name: sat, to: r0, via: eth2, budget: 30MB/month, carries: urgent}], node: 2, storage: 12367133}
  - {name: r2, node: 50, storage: 10445937}
clusters:
  - {name: c0, node: 18, machines: 3, quota: 2000000000}
