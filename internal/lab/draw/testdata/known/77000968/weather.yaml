links:
  - {from: '*', to: '*', loss: 0.0007, burst: 8, corrupt: 0.0002, duplicate: 0.0153, reorder: 0.0015, mtu: 1368}
outages:
