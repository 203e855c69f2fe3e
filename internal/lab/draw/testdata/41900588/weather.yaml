links:
  - {from: '*', to: '*', loss: 0.0133, burst: 2, corrupt: 0.0002, duplicate: 0.0074, reorder: 0.0022, mtu: 0}
outages:
