links:
  - {from: '*', to: '*', loss: 0.0036, burst: 7, corrupt: 0.0002, duplicate: 0.0036, reorder: 0.0463, mtu: 0}
outages:
