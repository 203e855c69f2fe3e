links:
  - {from: '*', to: '*', loss: 0.0018, burst: 5, corrupt: 0.0002, duplicate: 0.0039, reorder: 0.0334, mtu: 0}
outages:
