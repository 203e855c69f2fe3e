links:
  - {from: '*', to: '*', loss: 0.0198, burst: 6, corrupt: 0.0002, duplicate: 0.0136, reorder: 0.0047, mtu: 0}
outages:
  - {from: 43, to: 48, start: 6h5m52s, end: 6h29m42s}
  - {from: 48, to: 43, start: 7h31m57s, end: 7h41m28s}
