links:
  - {from: '*', to: '*', loss: 0.0093, burst: 3, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0098, mtu: 1325}
outages:
