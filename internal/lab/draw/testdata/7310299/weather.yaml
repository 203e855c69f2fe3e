links:
  - {from: '*', to: '*', loss: 0.0545, burst: 6, corrupt: 0.0002, duplicate: 0.0017, reorder: 0.0232, mtu: 0}
outages:
