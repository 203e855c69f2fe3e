ground: {node: 38}
relays:
  - {name: r0, node: 14, storage: 95082889}
  - {name: r1, node: 48, storage: 117344383}
  - {name: r2, node: 15, storage: 268363599}
clusters:
  - {name: c0, node: 6, machines: 3, quota: 2000000000}
  - {name: c1, node: 20, machines: 3, quota: 2000000000}
  - {name: c2, node: 3, machines: 3, quota: 2000000000}
