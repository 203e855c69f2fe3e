ground: {node: 5}
relays:
  - {name: r0, node: 4, storage: 72356801}
  - {name: r1, node: 11, storage: 45761830}
  - {name: r2, node: 28, storage: 110301693}
clusters:
  - {name: c0, node: 17, machines: 3, quota: 2000000000}
