links:
  - {from: '*', to: '*', loss: 0.0096, burst: 3, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0204, mtu: 0}
outages:
