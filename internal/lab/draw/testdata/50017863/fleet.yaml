ground: {node: 11}
relays:
  - {name: r0, node: 21, storage: 52309791}
clusters:
  - {name: c0, node: 42, machines: 3, quota: 2000000000}
