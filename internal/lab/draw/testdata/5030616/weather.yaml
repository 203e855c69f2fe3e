links:
  - {from: '*', to: '*', loss: 0.0012, burst: 3, corrupt: 0.0002, duplicate: 0.0197, reorder: 0.0016, mtu: 0}
outages:
