links:
  - {from: '*', to: '*', loss: 0.0028, burst: 8, corrupt: 0.0002, duplicate: 0.0032, reorder: 0.0068, mtu: 0}
outages:
  - {from: 13, to: 26, start: 1h50m11s, end: 2h8m20s}
  - {from: 26, to: 13, start: 8h33m26s, end: 8h51m28s}
  - {from: 26, to: 10, start: 7h14m49s, end: 7h23m30s}
  - {from: 49, to: 10, start: 1m40s, end: 17m14s}
  - {from: 49, to: 10, start: 7h10m9s, end: 7h17m30s}
