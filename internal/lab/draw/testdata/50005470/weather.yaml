links:
  - {from: '*', to: '*', loss: 0.0009, burst: 4, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0339, mtu: 1386}
outages:
