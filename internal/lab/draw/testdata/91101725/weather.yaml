links:
  - {from: '*', to: '*', loss: 0.0166, burst: 2, corrupt: 0.0002, duplicate: 0.0277, reorder: 0.0465, mtu: 0}
outages:
  - {from: 50, to: 45, start: 1h35m30s, end: 1h58m11s}
  - {from: 41, to: 45, start: 3h2m9s, end: 3h13m8s}
