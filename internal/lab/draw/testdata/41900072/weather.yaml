links:
  - {from: '*', to: '*', loss: 0.0009, burst: 3, corrupt: 0.0002, duplicate: 0.0008, reorder: 0.0316, mtu: 1377}
outages:
