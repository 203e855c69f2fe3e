links:
  - {from: '*', to: '*', loss: 0.0006, burst: 8, corrupt: 0.0002, duplicate: 0.0008, reorder: 0.0039, mtu: 0}
outages:
  - {from: 25, to: '*', start: 1h13m38s, end: 1h47m35s}
  - {from: 25, to: '*', start: 1h45m3s, end: 2h3m20s}
