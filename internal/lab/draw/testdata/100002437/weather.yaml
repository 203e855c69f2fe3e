links:
  - {from: '*', to: '*', loss: 0.0009, burst: 3, corrupt: 0.0002, duplicate: 0.0059, reorder: 0.0113, mtu: 0}
outages:
