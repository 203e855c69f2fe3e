links:
  - {from: '*', to: '*', loss: 0.0797, burst: 8, corrupt: 0.0002, duplicate: 0.0074, reorder: 0.0244, mtu: 0}
outages:
  - {from: 33, to: 34, start: 5h0m52s, end: 5h5m52s}
  - {from: 10, to: 33, start: 6h51m51s, end: 7h14m2s}
