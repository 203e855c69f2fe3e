links:
  - {from: '*', to: '*', loss: 0.0507, burst: 5, corrupt: 0.0002, duplicate: 0.0016, reorder: 0.0268, mtu: 0}
outages:
