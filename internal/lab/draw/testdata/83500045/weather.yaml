links:
  - {from: '*', to: '*', loss: 0.0010, burst: 5, corrupt: 0.0002, duplicate: 0.0023, reorder: 0.0010, mtu: 0}
outages:
