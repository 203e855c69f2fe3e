links:
  - {from: '*', to: '*', loss: 0.0010, burst: 8, corrupt: 0.0002, duplicate: 0.0015, reorder: 0.0134, mtu: 0}
outages:
