links:
  - {from: '*', to: '*', loss: 0.0581, burst: 7, corrupt: 0.0002, duplicate: 0.0039, reorder: 0.0023, mtu: 0}
outages:
