links:
  - {from: '*', to: '*', loss: 0.0045, burst: 8, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0118, mtu: 1494}
outages:
