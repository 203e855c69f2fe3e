links:
  - {from: '*', to: '*', loss: 0.0117, burst: 6, corrupt: 0.0002, duplicate: 0.0253, reorder: 0.0019, mtu: 0}
outages:
