links:
  - {from: '*', to: '*', loss: 0.0261, burst: 8, corrupt: 0.0002, duplicate: 0.0254, reorder: 0.0039, mtu: 0}
outages:
  - {from: 15, to: 38, start: 4h54m36s, end: 5h2m4s}
  - {from: 38, to: 15, start: 6h11m54s, end: 6h32m55s}
  - {from: 15, to: 6, start: 9h15m21s, end: 9h22m25s}
  - {from: 20, to: 48, start: 1h49m25s, end: 2h4m51s}
  - {from: 15, to: 20, start: 6h2m30s, end: 6h15m9s}
  - {from: 20, to: 15, start: 9h3m45s, end: 9h32m8s}
  - {from: 15, to: 20, start: 10h48m22s, end: 11h1m45s}
  - {from: 14, to: 3, start: 1h15m0s, end: 1h25m39s}
  - {from: 14, to: 3, start: 6h59m58s, end: 7h13m30s}
