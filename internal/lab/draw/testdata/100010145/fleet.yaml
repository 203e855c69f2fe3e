ground: {node: 47}
relays:
  - {name: r0, node: 12, storage: 45629979}
clusters:
  - {name: c0, node: 3, machines: 5, quota: 2000000000}
