links:
  - {from: '*', to: '*', loss: 0.0032, burst: 8, corrupt: 0.0002, duplicate: 0.0029, reorder: 0.0012, mtu: 0}
outages:
