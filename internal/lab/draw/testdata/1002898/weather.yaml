links:
  - {from: '*', to: '*', loss: 0.0070, burst: 3, corrupt: 0.0002, duplicate: 0.0178, reorder: 0.0201}
outages:
  - {from: 25, to: 36, start: 3h45m5s, end: 3h56m52s}
  - {from: 36, to: 50, start: 4h56m2s, end: 5h8m34s}
