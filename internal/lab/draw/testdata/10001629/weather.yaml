links:
  - {from: '*', to: '*', loss: 0.0039, burst: 4, corrupt: 0.0002, duplicate: 0.0077, reorder: 0.0122, mtu: 0}
outages:
