links:
  - {from: '*', to: '*', loss: 0.0200, burst: 8, corrupt: 0.0002, duplicate: 0.0041, reorder: 0.0183, mtu: 1427}
outages:
