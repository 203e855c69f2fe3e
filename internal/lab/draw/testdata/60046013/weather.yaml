links:
  - {from: '*', to: '*', loss: 0.0026, burst: 7, corrupt: 0.0002, duplicate: 0.0076, reorder: 0.0106, mtu: 0}
outages:
  - {from: 13, to: 1, start: 1m43s, end: 25m46s}
  - {from: 1, to: 13, start: 1m43s, end: 13m45s}
  - {from: 13, to: 1, start: 5h11m52s, end: 5h37m25s}
  - {from: 1, to: 22, start: 16s, end: 6m36s}
  - {from: 22, to: 1, start: 1h49m55s, end: 2h9m11s}
  - {from: 22, to: 1, start: 2h52m27s, end: 3h10m54s}
