ground: {node: 22}
relays:
  - {name: r0, node: 45, storage: 76874368}
  - {name: r1, node: 40, storage: 54714296}
clusters:
  - {name: c0, node: 16, machines: 5, quota: 2000000000}
  - {name: c1, node: 29, machines: 3, quota: 2000000000}
