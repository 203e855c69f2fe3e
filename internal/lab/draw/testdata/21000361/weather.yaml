links:
  - {from: '*', to: '*', loss: 0.0065, burst: 4, corrupt: 0.0002, duplicate: 0.0081, reorder: 0.0011, mtu: 0}
outages:
