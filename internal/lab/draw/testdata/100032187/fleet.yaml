ground: {node: 25}
relays:
  - {name: r0, node: 41, storage: 72857380}
  - {name: r1, node: 12, storage: 36267791}
  - {name: r2, node: 39, storage: 250040275}
clusters:
  - {name: c0, node: 8, machines: 5, quota: 2000000000}
  - {name: c1, node: 34, machines: 5, quota: 2000000000}
