links:
  - {from: '*', to: '*', loss: 0.0190, burst: 3, corrupt: 0.0002, duplicate: 0.0253, reorder: 0.0024, mtu: 0}
outages:
