links:
  - {from: '*', to: '*', loss: 0.0009, burst: 5, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0086, mtu: 0}
outages:
