links:
  - {from: '*', to: '*', loss: 0.0008, burst: 8, corrupt: 0.0002, duplicate: 0.0023, reorder: 0.0310, mtu: 0}
outages:
