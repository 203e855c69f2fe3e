ground: {node: 42}
relays:
  - {name: r0, node: 17, storage: 100466614}
  - {name: r1, node: 1, storage: 19128929}
  - {name: r2, node: 28, storage: 171045806}
clusters:
  - {name: c0, node: 25, machines: 3, quota: 2000000000}
  - {name: c1, node: 45, machines: 6, quota: 2000000000}
  - {name: c2, node: 29, machines: 4, quota: 2000000000}
