links:
  - {from: '*', to: '*', loss: 0.0666, burst: 8, corrupt: 0.0002, duplicate: 0.0048, reorder: 0.0195, mtu: 0}
outages:
