links:
  - {from: '*', to: '*', loss: 0.0710, burst: 1, corrupt: 0.0002, duplicate: 0.0046, reorder: 0.0021, mtu: 1280}
outages:
