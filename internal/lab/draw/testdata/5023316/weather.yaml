links:
  - {from: '*', to: '*', loss: 0.0773, burst: 7, corrupt: 0.0002, duplicate: 0.0103, reorder: 0.0021, mtu: 0}
outages:
