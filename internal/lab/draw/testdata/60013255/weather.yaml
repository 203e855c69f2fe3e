links:
  - {from: '*', to: '*', loss: 0.0594, burst: 1, corrupt: 0.0002, duplicate: 0.0053, reorder: 0.0050, mtu: 0}
outages:
  - {from: 50, to: 47, start: 25m4s, end: 43m25s}
  - {from: 50, to: 47, start: 7h31m41s, end: 7h47m48s}
  - {from: 48, to: 47, start: 57m5s, end: 1h7m12s}
  - {from: 48, to: 28, start: 2h33m59s, end: 2h40m42s}
  - {from: 28, to: 49, start: 4h56m48s, end: 5h20m11s}
