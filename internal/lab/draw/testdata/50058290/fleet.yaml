ground: {node: 28}
relays:
  - {name: r0, node: 41, storage: 285915632}
clusters:
  - {name: c0, node: 50, machines: 5, quota: 2000000000}
