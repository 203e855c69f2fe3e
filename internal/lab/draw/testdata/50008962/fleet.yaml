ground: {node: 25}
relays:
  - {name: r0, node: 18, storage: 140336682}
  - {name: r1, node: 38, storage: 87740373}
clusters:
  - {name: c0, node: 39, machines: 5, quota: 2000000000}
  - {name: c1, node: 9, machines: 6, quota: 2000000000}
