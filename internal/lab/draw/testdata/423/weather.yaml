links:
  - {from: '*', to: '*', loss: 0.0120, burst: 5, corrupt: 0.0002, duplicate: 0.0043, reorder: 0.0106, mtu: 0}
outages:
