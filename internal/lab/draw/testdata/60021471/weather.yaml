links:
  - {from: '*', to: '*', loss: 0.0049, burst: 1, corrupt: 0.0002, duplicate: 0.0010, reorder: 0.0292, mtu: 1280}
outages:
