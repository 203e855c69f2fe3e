links:
  - {from: '*', to: '*', loss: 0.0457, burst: 3, corrupt: 0.0002, duplicate: 0.0087, reorder: 0.0127, mtu: 0}
outages:
  - {from: 5, to: 22, start: 1h8m48s, end: 1h35m55s}
  - {from: 5, to: 22, start: 2h12m39s, end: 2h25m21s}
  - {from: 37, to: 22, start: 7m10s, end: 21m27s}
  - {from: 22, to: 37, start: 1h1m5s, end: 1h7m42s}
  - {from: 22, to: 26, start: 4h19m26s, end: 4h27m57s}
  - {from: 22, to: 26, start: 8h35m10s, end: 8h49m12s}
