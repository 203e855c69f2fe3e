links:
  - {from: '*', to: '*', loss: 0.0084, burst: 3, corrupt: 0.0002, duplicate: 0.0080, reorder: 0.0447, mtu: 0}
outages:
  - {from: 11, to: 44, start: 3h57m26s, end: 4h23m0s}
  - {from: 16, to: 2, start: 5h43m26s, end: 5h58m12s}
