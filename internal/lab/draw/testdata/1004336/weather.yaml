links:
  - {from: '*', to: '*', loss: 0.0019, burst: 6, corrupt: 0.0002, duplicate: 0.0224, reorder: 0.0048}
outages:
  - {from: 14, to: 5, start: 26s, end: 13m36s}
