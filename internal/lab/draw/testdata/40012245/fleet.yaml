ground: {node: 13}
relays:
  - {name: r0, node: 11, storage: 52314917}
  - {name: r1, node: 43, storage: 32252347}
  - {name: r2, node: 48, storage: 26956000}
clusters:
  - {name: c0, node: 14, machines: 3, quota: 2000000000}
  - {name: c1, node: 42, machines: 4, quota: 2000000000}
