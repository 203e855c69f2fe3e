links:
  - {from: '*', to: '*', loss: 0.0136, burst: 4, corrupt: 0.0002, duplicate: 0.0005, reorder: 0.0011, mtu: 1492}
outages:
  - {from: 37, to: 35, start: 1h40m13s, end: 2h7m37s}
  - {from: 3, to: 37, start: 5h57m26s, end: 6h5m36s}
  - {from: 37, to: 3, start: 14h30m10s, end: 14h35m30s}
  - {from: 23, to: 37, start: 2h27m14s, end: 2h34m45s}
  - {from: 23, to: 37, start: 6h28m35s, end: 6h52m54s}
  - {from: 37, to: 23, start: 7h10m4s, end: 7h33m35s}
  - {from: 44, to: 37, start: 14h19m32s, end: 14h33m37s}
