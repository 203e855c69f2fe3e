links:
  - {from: '*', to: '*', loss: 0.0205, burst: 2, corrupt: 0.0002, duplicate: 0.0050, reorder: 0.0056, mtu: 0}
outages:
  - {from: 42, to: 44, start: 3h58m8s, end: 4h5m50s}
  - {from: 44, to: 42, start: 6h7m25s, end: 6h20m43s}
  - {from: 8, to: 46, start: 2h8m4s, end: 2h32m29s}
  - {from: 44, to: 8, start: 3s, end: 10m15s}
  - {from: 44, to: 11, start: 6h42m2s, end: 6h48m27s}
