ground: {node: 37}
relays:
  - {name: r0, node: 39, storage: 56411312}
  - {name: r1, node: 31, storage: 66397927}
  - {name: r2, node: 22, storage: 26818880}
clusters:
  - {name: c0, node: 38, machines: 5, quota: 2000000000}
  - {name: c1, node: 46, machines: 6, quota: 2000000000}
  - {name: c2, node: 17, machines: 3, quota: 2000000000}
