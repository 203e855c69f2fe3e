links:
  - {from: '*', to: '*', loss: 0.0085, burst: 6, corrupt: 0.0002, duplicate: 0.0025, reorder: 0.0016, mtu: 0}
outages:
  - {from: 29, to: 19, start: 5h48m3s, end: 6h6m8s}
  - {from: 29, to: 35, start: 2h12m27s, end: 2h17m57s}
  - {from: 35, to: 29, start: 2h16m7s, end: 2h23m26s}
  - {from: 48, to: 29, start: 2h33m45s, end: 2h44m35s}
  - {from: 48, to: 29, start: 3h19m46s, end: 3h34m14s}
  - {from: 29, to: 48, start: 4h24m24s, end: 4h39m30s}
