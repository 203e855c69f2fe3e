links:
  - {from: '*', to: '*', loss: 0.0023, burst: 2, corrupt: 0.0002, duplicate: 0.0062, reorder: 0.0010, mtu: 0}
outages:
