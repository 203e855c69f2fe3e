links:
  - {from: '*', to: '*', loss: 0.0010, burst: 5, corrupt: 0.0002, duplicate: 0.0106, reorder: 0.0063}
outages:
  - {from: 33, to: 37, start: 10h49m13s, end: 11h3m29s}
  - {from: 4, to: 37, start: 9m57s, end: 28m38s}
  - {from: 4, to: 37, start: 4h5m41s, end: 4h21m36s}
  - {from: 37, to: 4, start: 6h54m16s, end: 7h2m58s}
  - {from: 4, to: 37, start: 10h50m9s, end: 11h6m18s}
  - {from: 4, to: 37, start: 11h54m0s, end: 12h3m28s}
  - {from: 16, to: 11, start: 6h29m41s, end: 6h38m27s}
