links:
  - {from: '*', to: '*', loss: 0.0076, burst: 7, corrupt: 0.0002, duplicate: 0.0113, reorder: 0.0010, mtu: 0}
outages:
  - {from: 31, to: 43, start: 2h7m5s, end: 2h17m55s}
  - {from: 27, to: 15, start: 56m27s, end: 1h15m50s}
  - {from: 15, to: 31, start: 45s, end: 11m25s}
  - {from: 31, to: 15, start: 1h14m20s, end: 1h27m25s}
  - {from: 15, to: 31, start: 2h32m56s, end: 2h58m32s}
  - {from: 31, to: 15, start: 3h48m48s, end: 4h0m0s}
