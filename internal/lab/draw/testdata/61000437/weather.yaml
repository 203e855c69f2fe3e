links:
  - {from: '*', to: '*', loss: 0.0012, burst: 5, corrupt: 0.0002, duplicate: 0.0037, reorder: 0.0022, mtu: 1280}
outages:
