ground: {node: 42}
relays:
  - {name: r0, node: 46, storage: 41032416}
  - {name: r1, node: 44, storage: 225821494}
  - {name: r2, node: 8, storage: 14518829}
clusters:
  - {name: c0, node: 11, machines: 4, quota: 2000000000}
  - {name: c1, node: 14, machines: 3, quota: 2000000000}
  - {name: c2, node: 9, machines: 6, quota: 2000000000}
