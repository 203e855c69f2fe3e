links:
  - {from: '*', to: '*', loss: 0.0258, burst: 7, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0167, mtu: 1414}
outages:
