links:
  - {from: '*', to: '*', loss: 0.0044, burst: 8, corrupt: 0.0002, duplicate: 0.0066, reorder: 0.0183, mtu: 0}
outages:
  - {from: 6, to: '*', start: 1h30m12s, end: 1h30m13s}
