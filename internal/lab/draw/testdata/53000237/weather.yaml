links:
  - {from: '*', to: '*', loss: 0.0547, burst: 3, corrupt: 0.0002, duplicate: 0.0089, reorder: 0.0010, mtu: 0}
outages:
