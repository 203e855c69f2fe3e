links:
  - {from: '*', to: '*', loss: 0.0083, burst: 8, corrupt: 0.0002, duplicate: 0.0064, reorder: 0.0148, mtu: 0}
outages:
  - {from: 15, to: 33, start: 1h27m4s, end: 1h43m4s}
  - {from: 33, to: 15, start: 3h44m17s, end: 3h52m27s}
  - {from: 15, to: 33, start: 4h53m26s, end: 5h8m28s}
  - {from: 15, to: 33, start: 8h55m28s, end: 9h7m13s}
  - {from: 33, to: 15, start: 8h55m28s, end: 9h1m21s}
  - {from: 33, to: 15, start: 10h44m36s, end: 10h54m45s}
  - {from: 33, to: 23, start: 7h26m25s, end: 7h39m45s}
  - {from: 34, to: 33, start: 1m43s, end: 11m59s}
  - {from: 33, to: 34, start: 5h56m39s, end: 6h17m19s}
  - {from: 33, to: 34, start: 6h50m17s, end: 7h1m24s}
  - {from: 34, to: 33, start: 8h8m18s, end: 8h15m38s}
  - {from: 33, to: 34, start: 8h43m2s, end: 8h54m17s}
  - {from: 34, to: 33, start: 10h49m47s, end: 10h54m58s}
  - {from: 38, to: 33, start: 3h32m9s, end: 3h51m2s}
  - {from: 33, to: 38, start: 6h27m56s, end: 6h33m35s}
  - {from: 33, to: 38, start: 9h43m3s, end: 9h54m3s}
