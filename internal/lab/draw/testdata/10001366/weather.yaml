links:
  - {from: '*', to: '*', loss: 0.0013, burst: 7, corrupt: 0.0002, duplicate: 0.0021, reorder: 0.0050, mtu: 0}
outages:
  - {from: 31, to: 41, start: 3h59m46s, end: 4h10m10s}
  - {from: 41, to: 25, start: 14m55s, end: 27m44s}
  - {from: 31, to: 25, start: 4h46m1s, end: 4h58m47s}
