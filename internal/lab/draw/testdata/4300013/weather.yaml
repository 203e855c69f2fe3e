links:
  - {from: '*', to: '*', loss: 0.0007, burst: 6, corrupt: 0.0002, duplicate: 0.0160, reorder: 0.0043, mtu: 1375}
outages:
  - {from: 36, to: '*', start: 6h9m33s, end: 14h32m14s}
