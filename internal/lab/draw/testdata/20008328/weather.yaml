links:
  - {from: '*', to: '*', loss: 0.0565, burst: 1, corrupt: 0.0002, duplicate: 0.0104, reorder: 0.0098, mtu: 1325}
outages:
