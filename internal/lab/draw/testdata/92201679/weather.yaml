links:
  - {from: '*', to: '*', loss: 0.0034, burst: 4, corrupt: 0.0002, duplicate: 0.0040, reorder: 0.0494, mtu: 1280}
outages:
