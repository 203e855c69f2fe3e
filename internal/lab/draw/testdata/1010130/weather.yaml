links:
  - {from: '*', to: '*', loss: 0.0119, burst: 6, corrupt: 0.0002, duplicate: 0.0283, reorder: 0.0144, mtu: 0}
outages:
