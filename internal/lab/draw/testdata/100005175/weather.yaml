links:
  - {from: '*', to: '*', loss: 0.0014, burst: 7, corrupt: 0.0002, duplicate: 0.0010, reorder: 0.0358, mtu: 0}
outages:
  - {from: 39, to: '*', start: 30m38s, end: 30m39s}
