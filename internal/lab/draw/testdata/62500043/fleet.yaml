ground: {node: 41}
relays:
  - {name: r0, node: 16, storage: 121663218}
  - {name: r1, node: 46, storage: 276688501}
clusters:
  - {name: c0, node: 42, machines: 5, quota: 2000000000}
  - {name: c1, node: 21, machines: 3, quota: 2000000000}
  - {name: c2, node: 30, machines: 5, quota: 2000000000}
