ground: {node: 19}
relays:
  - {name: r0, node: 46, storage: 30412950}
  - {name: r1, node: 20, storage: 58565413}
clusters:
  - {name: c0, node: 16, machines: 6, quota: 2000000000}
  - {name: c1, node: 25, machines: 4, quota: 2000000000}
