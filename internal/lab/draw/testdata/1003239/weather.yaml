links:
  - {from: '*', to: '*', loss: 0.0014, burst: 7, corrupt: 0.0002, duplicate: 0.0041, reorder: 0.0015}
outages:
