ground: {node: 37}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, standby: false}, {name: sat, to: ground, seenFrom: [127.65.47.2], budget: 30MB/month, standby: true}], node: 47, storage: 27502430}
  - {name: r1, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true}], node: 25, storage: 39422874}
clusters:
  - {name: c0, node: 46, machines: 3, quota: 2000000000}
