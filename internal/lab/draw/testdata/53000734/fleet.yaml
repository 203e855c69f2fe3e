ground: {node: 5}
relays:
  - {name: r0, node: 22, storage: 46305848}
clusters:
  - {name: c0, node: 37, machines: 6, quota: 2000000000}
  - {name: c1, node: 26, machines: 6, quota: 2000000000}
