links:
  - {from: '*', to: '*', loss: 0.0008, burst: 6, corrupt: 0.0002, duplicate: 0.0049, reorder: 0.0176, mtu: 0}
outages:
  - {from: 28, to: 27, start: 5m48s, end: 18m47s}
  - {from: 27, to: 28, start: 5m48s, end: 18m47s}
  - {from: 28, to: 27, start: 1h42m12s, end: 1h48m55s}
  - {from: 28, to: 27, start: 3h21m15s, end: 3h30m15s}
  - {from: 27, to: 28, start: 3h16m45s, end: 3h30m15s}
  - {from: 28, to: 27, start: 4h5m14s, end: 4h18m42s}
  - {from: 27, to: 28, start: 4h5m14s, end: 4h32m10s}
  - {from: 27, to: 28, start: 5h3m38s, end: 5h21m10s}
  - {from: 13, to: 27, start: 5m2s, end: 19m57s}
  - {from: 13, to: 27, start: 2h17m17s, end: 2h22m43s}
  - {from: 32, to: 28, start: 1m6s, end: 8m27s}
  - {from: 27, to: 45, start: 2s, end: 5m52s}
  - {from: 45, to: 27, start: 1h53m38s, end: 2h8m53s}
  - {from: 27, to: 45, start: 3h31m51s, end: 3h42m0s}
