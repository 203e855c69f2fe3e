links:
  - {from: '*', to: '*', loss: 0.0045, burst: 2, corrupt: 0.0002, duplicate: 0.0067, reorder: 0.0209, mtu: 0}
outages:
