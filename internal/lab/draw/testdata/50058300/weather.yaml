links:
  - {from: '*', to: '*', loss: 0.0079, burst: 8, corrupt: 0.0002, duplicate: 0.0027, reorder: 0.0060, mtu: 0}
outages:
  - {from: 39, to: 31, start: 1h15m1s, end: 1h35m40s}
  - {from: 39, to: 31, start: 2h47m38s, end: 2h53m33s}
  - {from: 21, to: 12, start: 13s, end: 9m38s}
  - {from: 12, to: 21, start: 1h13m5s, end: 1h19m48s}
  - {from: 1, to: 39, start: 1h14m7s, end: 1h21m3s}
  - {from: 1, to: 39, start: 3h39m2s, end: 3h46m1s}
  - {from: 1, to: 39, start: 6h7m8s, end: 6h23m11s}
  - {from: 1, to: 31, start: 6h40m5s, end: 6h45m25s}
