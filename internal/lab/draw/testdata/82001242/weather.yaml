links:
  - {from: '*', to: '*', loss: 0.0026, burst: 8, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0150, mtu: 0}
outages:
