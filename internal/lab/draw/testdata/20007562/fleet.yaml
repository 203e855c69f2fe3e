ground: {node: 44}
relays:
  - {name: r0, node: 16, storage: 90930434}
  - {name: r1, node: 11, storage: 17733503}
clusters:
  - {name: c0, node: 43, machines: 3, quota: 2000000000}
  - {name: c1, node: 2, machines: 5, quota: 2000000000}
