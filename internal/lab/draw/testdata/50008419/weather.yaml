links:
  - {from: '*', to: '*', loss: 0.0006, burst: 5, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0030, mtu: 0}
outages:
  - {from: 17, to: 33, start: 10h54m33s, end: 11h0m26s}
  - {from: 17, to: 33, start: 16h6m20s, end: 16h17m48s}
  - {from: 44, to: 33, start: 15h22m13s, end: 15h35m46s}
  - {from: 44, to: 17, start: 8h10m8s, end: 8h18m43s}
  - {from: 44, to: 17, start: 10h2m13s, end: 10h16m2s}
