links:
  - {from: '*', to: '*', loss: 0.0284, burst: 8, corrupt: 0.0002, duplicate: 0.0022, reorder: 0.0015, mtu: 0}
outages:
  - {from: 4, to: '*', start: 1h1m0s, end: 8h46m0s}
