ground: {node: 22}
relays:
  - {name: r0, node: 35, storage: 46831953}
  - {name: r1, node: 39, storage: 210605425}
clusters:
  - {name: c0, node: 34, machines: 3, quota: 2000000000}
