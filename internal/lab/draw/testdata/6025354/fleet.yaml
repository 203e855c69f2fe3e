ground: {node: 18}
relays:
  - {name: r0, node: 13, storage: 151836574}
clusters:
  - {name: c0, node: 11, machines: 6, quota: 2000000000}
  - {name: c1, node: 5, machines: 4, quota: 2000000000}
