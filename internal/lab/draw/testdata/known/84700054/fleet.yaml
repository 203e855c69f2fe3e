ground: {node: 36}
relays:
  - {name: r0, node: 21, storage: 149573145}
  - {name: r1, node: 35, storage: 19204984}
clusters:
  - {name: c0, node: 25, machines: 6, quota: 2000000000}
  - {name: c1, node: 38, machines: 2, quota: 2000000000}
