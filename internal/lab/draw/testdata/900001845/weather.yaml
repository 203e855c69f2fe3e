links:
  - {from: '*', to: '*', loss: 0.0008, burst: 2, corrupt: 0.0002, duplicate: 0.0049, reorder: 0.0202, mtu: 1457}
outages:
  - {from: 21, to: 5, start: 8h20m52s, end: 8h28m15s}
  - {from: 5, to: 21, start: 9h0m19s, end: 9h5m50s}
  - {from: 5, to: 31, start: 8s, end: 14m0s}
  - {from: 10, to: '*', start: 55m29s, end: 2h38m3s}
