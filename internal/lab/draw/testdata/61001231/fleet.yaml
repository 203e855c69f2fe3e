ground: {node: 33}
relays:
  - {name: r0, node: 40, storage: 52828941}
  - {name: r1, node: 11, storage: 33851952}
  - {name: r2, node: 12, storage: 90542361}
clusters:
  - {name: c0, node: 25, machines: 5, quota: 2000000000}
  - {name: c1, node: 4, machines: 6, quota: 2000000000}
