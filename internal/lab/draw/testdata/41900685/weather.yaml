links:
  - {from: '*', to: '*', loss: 0.0014, burst: 5, corrupt: 0.0002, duplicate: 0.0272, reorder: 0.0210, mtu: 0}
outages:
