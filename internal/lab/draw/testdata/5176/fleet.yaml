ground: {node: 28}
relays:
  - {name: r0, node: 34, storage: 31801023}
clusters:
  - {name: c0, node: 38, machines: 3, quota: 2000000000}
