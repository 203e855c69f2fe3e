ground: {node: 7}
relays:
  - {name: r0, node: 25, storage: 292963729}
  - {name: r1, node: 49, storage: 28512878}
clusters:
  - {name: c0, node: 39, machines: 6, quota: 2000000000}
