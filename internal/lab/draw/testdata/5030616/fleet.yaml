ground: {node: 26}
relays:
  - {name: r0, node: 34, storage: 30378203}
clusters:
  - {name: c0, node: 50, machines: 5, quota: 2000000000}
  - {name: c1, node: 24, machines: 3, quota: 2000000000}
  - {name: c2, node: 10, machines: 3, quota: 2000000000}
