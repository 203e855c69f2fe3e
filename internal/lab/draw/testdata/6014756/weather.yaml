links:
  - {from: '*', to: '*', loss: 0.0007, burst: 3, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0026, mtu: 0}
outages:
