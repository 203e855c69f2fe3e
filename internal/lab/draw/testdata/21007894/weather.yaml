links:
  - {from: '*', to: '*', loss: 0.0012, burst: 5, corrupt: 0.0002, duplicate: 0.0088, reorder: 0.0046, mtu: 0}
outages:
