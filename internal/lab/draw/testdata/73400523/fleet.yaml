ground: {node: 47}
relays:
  - {name: r0, carrier: beam-ground, node: 7, storage: 66994264}
  - {name: r1, carrier: beam-r0, node: 17, storage: 26718138}
clusters:
  - {name: c0, carrier: beam-r0, node: 2, machines: 3, quota: 2000000000}
carriers:
  - {name: beam-ground, hub: ground, rate: 175138B/s}
  - {name: plan-ground, hub: ground, budget: 30MB/day}
  - {name: beam-r0, hub: r0, rate: 70705B/s}
  - {name: plan-r0, hub: r0, budget: 4MB/day}
  - {name: beam-r1, hub: r1, rate: 73433B/s}
  - {name: plan-r1, hub: r1, budget: 4MB/month}
