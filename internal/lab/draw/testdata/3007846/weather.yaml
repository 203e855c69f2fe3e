links:
  - {from: '*', to: '*', loss: 0.0006, burst: 7, corrupt: 0.0002, duplicate: 0.0221, reorder: 0.0386, mtu: 0}
outages:
  - {from: 26, to: 32, start: 8s, end: 13m4s}
  - {from: 32, to: 26, start: 1h19m33s, end: 1h44m5s}
  - {from: 32, to: 26, start: 5h21m19s, end: 5h26m36s}
  - {from: 19, to: 32, start: 4h8m14s, end: 4h23m12s}
  - {from: 19, to: 32, start: 6h12m33s, end: 6h23m19s}
  - {from: 6, to: 32, start: 9m35s, end: 28m31s}
  - {from: 32, to: 13, start: 2h46m18s, end: 3h0m57s}
