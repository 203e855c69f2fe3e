links:
  - {from: '*', to: '*', loss: 0.0093, burst: 2, corrupt: 0.0002, duplicate: 0.0219, reorder: 0.0060, mtu: 0}
outages:
  - {from: 41, to: '*', start: 2m6s, end: 2m15s}
