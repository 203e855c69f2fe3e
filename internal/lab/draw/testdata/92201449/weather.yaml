links:
  - {from: '*', to: '*', loss: 0.0038, burst: 7, corrupt: 0.0002, duplicate: 0.0018, reorder: 0.0073, mtu: 0}
outages:
