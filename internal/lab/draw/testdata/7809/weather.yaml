links:
  - {from: '*', to: '*', loss: 0.0521, burst: 2, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0020, mtu: 0}
outages:
