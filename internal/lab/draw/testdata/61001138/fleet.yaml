ground: {node: 19}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 2MB/day, standby: true, cost: 6/MB}], node: 11, storage: 62851053}
  - {name: r1, node: 6, storage: 17618635}
  - {name: r2, node: 36, storage: 55144245}
clusters:
  - {name: c0, node: 37, machines: 1, quota: 2000000000}
  - {name: c1, bearers: [{name: lte, to: r2, via: wwan0}, {name: sat, to: r2, via: eth2, budget: 8MB/day, cost: 6/MB}], node: 3, machines: 4, quota: 2000000000}
