links:
  - {from: '*', to: '*', loss: 0.0008, burst: 2, corrupt: 0.0002, duplicate: 0.0231, reorder: 0.0321, mtu: 0}
outages:
