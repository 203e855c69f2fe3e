links:
  - {from: '*', to: '*', loss: 0.0527, burst: 6, corrupt: 0.0002, duplicate: 0.0248, reorder: 0.0041, mtu: 0}
outages:
