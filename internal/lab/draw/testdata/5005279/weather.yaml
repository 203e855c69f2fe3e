links:
  - {from: '*', to: '*', loss: 0.0364, burst: 2, corrupt: 0.0002, duplicate: 0.0083, reorder: 0.0055, mtu: 0}
outages:
  - {from: 24, to: 6, start: 4h41m53s, end: 4h58m54s}
  - {from: 6, to: 47, start: 42m21s, end: 1h4m13s}
  - {from: 47, to: 6, start: 5h1m43s, end: 5h10m10s}
  - {from: 6, to: 47, start: 7h5m19s, end: 7h12m50s}
  - {from: 6, to: 47, start: 8h25m3s, end: 8h53m12s}
