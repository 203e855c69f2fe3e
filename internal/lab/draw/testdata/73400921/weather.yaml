links:
  - {from: '*', to: '*', loss: 0.0024, burst: 6, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0294, mtu: 0}
outages:
