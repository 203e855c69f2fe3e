links:
  - {from: '*', to: '*', loss: 0.0058, burst: 1, corrupt: 0.0002, duplicate: 0.0021, reorder: 0.0084, mtu: 1404}
outages:
