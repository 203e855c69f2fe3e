links:
  - {from: '*', to: '*', loss: 0.0143, burst: 1, corrupt: 0.0002, duplicate: 0.0079, reorder: 0.0213, mtu: 0}
outages:
