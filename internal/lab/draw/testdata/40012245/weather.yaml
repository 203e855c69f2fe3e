links:
  - {from: '*', to: '*', loss: 0.0020, burst: 6, corrupt: 0.0002, duplicate: 0.0239, reorder: 0.0111, mtu: 0}
outages:
