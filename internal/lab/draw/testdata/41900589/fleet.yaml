ground: {node: 35}
relays:
  - {name: r0, bearers: [{name: lte, to: ground, via: wwan0}, {name: sat, to: ground, via: eth2, budget: 8MB/day, standby: true, cost: 6/MB}], node: 10, storage: 28371479}
  - {name: r1, node: 37, storage: 37332420}
clusters:
  - {name: c0, node: 48, machines: 6, quota: 2000000000}
