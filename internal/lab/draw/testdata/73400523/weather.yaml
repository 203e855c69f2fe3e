links:
  - {from: '*', to: '*', loss: 0.0009, burst: 3, corrupt: 0.0002, duplicate: 0.0095, reorder: 0.0064, mtu: 1371}
outages:
  - {from: 47, to: 7, start: 2h48m12s, end: 3h0m1s}
  - {from: 47, to: 7, start: 5h36m25s, end: 5h41m36s}
  - {from: 17, to: 7, start: 2s, end: 23m27s}
  - {from: 7, to: 17, start: 1h59m38s, end: 2h17m43s}
  - {from: 17, to: 7, start: 1h50m35s, end: 2h4m9s}
  - {from: 17, to: 7, start: 7h17m4s, end: 7h27m33s}
  - {from: 7, to: 2, start: 1h12m53s, end: 1h21m30s}
  - {from: 7, to: 2, start: 3h37m52s, end: 3h49m50s}
  - {from: 7, to: 2, start: 6h3m46s, end: 6h27m20s}
  - {from: 2, to: 7, start: 6h3m46s, end: 6h15m33s}
