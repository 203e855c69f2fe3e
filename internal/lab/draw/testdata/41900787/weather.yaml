links:
  - {from: '*', to: '*', loss: 0.0585, burst: 7, corrupt: 0.0002, duplicate: 0.0019, reorder: 0.0123, mtu: 0}
outages:
  - {from: 44, to: 7, start: 7h37m7s, end: 7h49m1s}
  - {from: 7, to: 44, start: 11h58m57s, end: 12h15m19s}
  - {from: 7, to: 26, start: 13h18m44s, end: 13h29m33s}
  - {from: 9, to: 26, start: 1h34m7s, end: 1h59m10s}
  - {from: 26, to: 5, start: 9h29m27s, end: 9h36m30s}
  - {from: 5, to: 26, start: 11h52m50s, end: 12h3m50s}
  - {from: 7, to: 5, start: 6h27m26s, end: 6h51m34s}
  - {from: 5, to: 7, start: 7h33m34s, end: 7h53m13s}
  - {from: 5, to: 7, start: 10h53m5s, end: 11h6m49s}
