links:
  - {from: '*', to: '*', loss: 0.0038, burst: 3, corrupt: 0.0002, duplicate: 0.0089, reorder: 0.0091, mtu: 0}
outages:
  - {from: 21, to: 36, start: 12h27m58s, end: 12h42m25s}
  - {from: 36, to: 35, start: 2h53m3s, end: 3h0m35s}
  - {from: 35, to: 36, start: 7h35m29s, end: 7h45m54s}
  - {from: 35, to: 36, start: 11h25m59s, end: 11h38m16s}
  - {from: 36, to: 25, start: 14h16m24s, end: 14h26m55s}
  - {from: 21, to: 38, start: 1h47m34s, end: 2h3m0s}
  - {from: 21, to: 38, start: 13h25m19s, end: 13h32m54s}
