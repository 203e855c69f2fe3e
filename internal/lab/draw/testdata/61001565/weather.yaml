links:
  - {from: '*', to: '*', loss: 0.0364, burst: 8, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0160, mtu: 0}
outages:
