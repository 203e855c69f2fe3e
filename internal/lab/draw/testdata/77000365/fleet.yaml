ground: {node: 37}
relays:
  - {name: r0, node: 7, storage: 59490539}
  - {name: r1, node: 12, storage: 14968196}
clusters:
  - {name: c0, node: 3, machines: 6, quota: 2000000000}
  - {name: c1, node: 15, machines: 3, quota: 2000000000}
