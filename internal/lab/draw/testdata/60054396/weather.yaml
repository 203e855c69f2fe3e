links:
  - {from: '*', to: '*', loss: 0.0428, burst: 5, corrupt: 0.0002, duplicate: 0.0059, reorder: 0.0406, mtu: 0}
outages:
