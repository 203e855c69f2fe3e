links:
  - {from: '*', to: '*', loss: 0.0640, burst: 1, corrupt: 0.0002, duplicate: 0.0265, reorder: 0.0334, mtu: 0}
outages:
  - {from: 29, to: 33, start: 4h12m59s, end: 4h20m6s}
  - {from: 10, to: 33, start: 8h11m6s, end: 8h18m53s}
