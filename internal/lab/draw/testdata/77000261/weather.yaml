links:
  - {from: '*', to: '*', loss: 0.0016, burst: 3, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0187, mtu: 1399}
outages:
