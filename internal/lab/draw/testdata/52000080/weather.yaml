links:
  - {from: '*', to: '*', loss: 0.0178, burst: 3, corrupt: 0.0002, duplicate: 0.0041, reorder: 0.0019, mtu: 0}
outages:
  - {from: 50, to: 28, start: 5h34m41s, end: 6h0m44s}
  - {from: 28, to: 22, start: 3m31s, end: 10m28s}
  - {from: 22, to: 24, start: 6h6m38s, end: 6h15m49s}
  - {from: 22, to: 24, start: 8h0m2s, end: 8h10m48s}
  - {from: 24, to: 28, start: 2h58m12s, end: 3h5m17s}
  - {from: 24, to: 28, start: 5h54m26s, end: 6h2m25s}
