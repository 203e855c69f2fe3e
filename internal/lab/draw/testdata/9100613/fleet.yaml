ground: {node: 42}
relays:
  - {name: r0, node: 47, storage: 62924337}
  - {name: r1, node: 12, storage: 14691133}
clusters:
  - {name: c0, node: 2, machines: 4, quota: 2000000000}
  - {name: c1, node: 19, machines: 3, quota: 2000000000}
