ground: {node: 33}
relays:
  - {name: r0, node: 34, storage: 16942948}
clusters:
  - {name: c0, node: 10, machines: 6, quota: 2000000000}
