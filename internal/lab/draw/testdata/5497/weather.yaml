links:
  - {from: '*', to: '*', loss: 0.0010, burst: 4, corrupt: 0.0002, duplicate: 0.0082, reorder: 0.0015, mtu: 1300}
outages:
