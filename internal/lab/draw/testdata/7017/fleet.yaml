ground: {node: 7}
relays:
  - {name: r0, node: 11, storage: 126647318}
  - {name: r1, node: 50, storage: 39188924}
clusters:
  - {name: c0, node: 23, machines: 5, quota: 2000000000}
  - {name: c1, node: 19, machines: 1, quota: 2000000000}
  - {name: c2, node: 5, machines: 2, quota: 2000000000}
