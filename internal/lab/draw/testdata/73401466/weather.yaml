links:
  - {from: '*', to: '*', loss: 0.0087, burst: 6, corrupt: 0.0002, duplicate: 0.0033, reorder: 0.0463, mtu: 0}
outages:
  - {from: 32, to: 50, start: 1h7m43s, end: 1h23m10s}
  - {from: 21, to: 43, start: 5h14m42s, end: 5h28m40s}
  - {from: 29, to: 32, start: 1h38m13s, end: 1h46m49s}
