links:
  - {from: '*', to: '*', loss: 0.0006, burst: 4, corrupt: 0.0002, duplicate: 0.0127, reorder: 0.0057, mtu: 0}
outages:
  - {from: 46, to: 2, start: 7m59s, end: 23m54s}
  - {from: 46, to: 2, start: 6h36m11s, end: 6h49m2s}
  - {from: 2, to: 46, start: 6h36m11s, end: 6h49m2s}
  - {from: 46, to: 2, start: 13h38m38s, end: 13h54m17s}
  - {from: 2, to: 44, start: 13h33m7s, end: 13h43m59s}
  - {from: 8, to: 44, start: 8h8m50s, end: 8h23m41s}
  - {from: 44, to: 10, start: 10h49m10s, end: 11h7m19s}
  - {from: 2, to: 10, start: 2h52m16s, end: 3h1m25s}
  - {from: 10, to: 2, start: 13h57m9s, end: 14h7m17s}
