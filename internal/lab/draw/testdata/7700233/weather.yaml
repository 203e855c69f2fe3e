links:
  - {from: '*', to: '*', loss: 0.0325, burst: 6, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0106, mtu: 0}
outages:
  - {from: 31, to: 3, start: 5m6s, end: 13m47s}
  - {from: 3, to: 31, start: 2h0m58s, end: 2h8m15s}
  - {from: 31, to: 3, start: 5h10m25s, end: 5h24m28s}
  - {from: 3, to: 31, start: 9h13m34s, end: 9h19m0s}
  - {from: 31, to: 3, start: 12h12m2s, end: 12h24m31s}
  - {from: 3, to: 29, start: 37m57s, end: 47m19s}
  - {from: 29, to: 3, start: 1h29m4s, end: 1h41m20s}
  - {from: 3, to: 29, start: 5h56m21s, end: 6h11m25s}
  - {from: 29, to: 3, start: 5h56m21s, end: 6h3m53s}
  - {from: 29, to: 3, start: 12h2m4s, end: 12h21m13s}
  - {from: 31, to: 29, start: 2h2m43s, end: 2h15m15s}
  - {from: 29, to: 31, start: 5h13m28s, end: 5h26m47s}
  - {from: 31, to: 29, start: 11h12m26s, end: 11h19m17s}
  - {from: 38, to: 3, start: 13m22s, end: 25m33s}
  - {from: 38, to: 3, start: 5h30m33s, end: 5h47m33s}
  - {from: 3, to: 38, start: 8h7m24s, end: 8h17m11s}
ip: [{node: 31}, {node: 3}, {node: 29}, {node: 38}]
downloads: []
