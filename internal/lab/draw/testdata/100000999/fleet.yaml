ground: {node: 19}
relays:
  - {name: r0, node: 39, storage: 204492876}
clusters:
  - {name: c0, node: 17, machines: 6, quota: 2000000000}
  - {name: c1, node: 37, machines: 5, quota: 2000000000}
