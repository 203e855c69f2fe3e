links:
  - {from: '*', to: '*', loss: 0.0015, burst: 8, corrupt: 0.0002, duplicate: 0.0020, reorder: 0.0076, mtu: 0}
outages:
  - {from: 6, to: 17, start: 3h17m34s, end: 3h26m23s}
  - {from: 17, to: 6, start: 6h9m13s, end: 6h31m39s}
  - {from: 6, to: 2, start: 25m34s, end: 39m41s}
  - {from: 2, to: 6, start: 25m34s, end: 39m41s}
  - {from: 6, to: 2, start: 1h17m18s, end: 1h27m37s}
  - {from: 6, to: 2, start: 4h26m18s, end: 4h40m3s}
  - {from: 2, to: 20, start: 8h20m46s, end: 8h35m27s}
  - {from: 39, to: 6, start: 4h12m22s, end: 4h34m11s}
  - {from: 6, to: 39, start: 5h47m54s, end: 5h58m11s}
  - {from: 39, to: 2, start: 1h47m34s, end: 2h9m4s}
  - {from: 39, to: 2, start: 5h20m32s, end: 5h31m45s}
  - {from: 2, to: 39, start: 7h3m44s, end: 7h29m10s}
