links:
  - {from: '*', to: '*', loss: 0.0016, burst: 2, corrupt: 0.0002, duplicate: 0.0098, reorder: 0.0055, mtu: 1280}
outages:
  - {from: 45, to: 41, start: 8h31m1s, end: 8h39m50s}
  - {from: 23, to: 45, start: 2h43m25s, end: 3h9m20s}
  - {from: 45, to: 23, start: 5h6m10s, end: 5h19m54s}
