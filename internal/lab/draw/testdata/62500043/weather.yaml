links:
  - {from: '*', to: '*', loss: 0.0320, burst: 5, corrupt: 0.0002, duplicate: 0.0278, reorder: 0.0320, mtu: 0}
outages:
