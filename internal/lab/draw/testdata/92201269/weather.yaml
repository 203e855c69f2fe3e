links:
  - {from: '*', to: '*', loss: 0.0130, burst: 7, corrupt: 0.0002, duplicate: 0.0030, reorder: 0.0245, mtu: 0}
outages:
