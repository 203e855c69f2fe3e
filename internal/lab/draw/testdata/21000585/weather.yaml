links:
  - {from: '*', to: '*', loss: 0.0156, burst: 1, corrupt: 0.0002, duplicate: 0.0017, reorder: 0.0047, mtu: 1280}
outages:
  - {from: 1, to: 45, start: 4h48m52s, end: 4h59m1s}
  - {from: 1, to: 45, start: 8h54m19s, end: 9h6m10s}
  - {from: 45, to: 1, start: 8h54m19s, end: 9h6m10s}
  - {from: 45, to: 1, start: 11h42m28s, end: 11h55m45s}
  - {from: 45, to: 3, start: 3h21m26s, end: 3h35m42s}
  - {from: 3, to: 45, start: 3h51m29s, end: 3h58m10s}
  - {from: 45, to: 3, start: 5h41m50s, end: 6h8m2s}
  - {from: 45, to: 3, start: 8h38m31s, end: 8h49m52s}
  - {from: 45, to: 3, start: 10h26m56s, end: 10h37m18s}
  - {from: 45, to: 16, start: 12m30s, end: 30m31s}
