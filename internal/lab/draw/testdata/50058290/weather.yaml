links:
  - {from: '*', to: '*', loss: 0.0008, burst: 4, corrupt: 0.0002, duplicate: 0.0046, reorder: 0.0085, mtu: 0}
outages:
  - {from: 28, to: 41, start: 2h55m50s, end: 3h9m39s}
