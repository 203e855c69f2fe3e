links:
  - {from: '*', to: '*', loss: 0.0099, burst: 7, corrupt: 0.0002, duplicate: 0.0016, reorder: 0.0040, mtu: 0}
outages:
  - {from: 42, to: 15, start: 16h52m7s, end: 17h3m44s}
  - {from: 42, to: 30, start: 13m35s, end: 28m26s}
  - {from: 30, to: 42, start: 3h18m50s, end: 3h25m50s}
  - {from: 50, to: 30, start: 1s, end: 5m42s}
  - {from: 15, to: 50, start: 13h53m16s, end: 13h59m32s}
