ground: {node: 32}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, carries: urgent}], node: 20, storage: 26121205}
clusters:
  - {name: c0, node: 44, machines: 3, quota: 2000000000}
  - {name: c1, node: 29, machines: 4, quota: 2000000000}
