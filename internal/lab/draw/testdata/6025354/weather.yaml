links:
  - {from: '*', to: '*', loss: 0.0135, burst: 7, corrupt: 0.0002, duplicate: 0.0012, reorder: 0.0233, mtu: 0}
outages:
  - {from: 18, to: 13, start: 3h37m7s, end: 4h5m33s}
  - {from: 13, to: 11, start: 5h11m9s, end: 5h28m16s}
  - {from: 13, to: 11, start: 9h4m42s, end: 9h9m52s}
  - {from: 11, to: 13, start: 9h4m42s, end: 9h15m1s}
