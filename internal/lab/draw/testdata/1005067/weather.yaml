links:
  - {from: '*', to: '*', loss: 0.0316, burst: 2, corrupt: 0.0002, duplicate: 0.0031, reorder: 0.0192}
outages:
  - {from: 42, to: 44, start: 4h51m52s, end: 5h9m3s}
  - {from: 42, to: 23, start: 3h50m23s, end: 3h59m59s}
  - {from: 36, to: 44, start: 12m59s, end: 24m10s}
  - {from: 12, to: 44, start: 1h12m19s, end: 1h34m7s}
  - {from: 12, to: 44, start: 2h33m8s, end: 2h51m4s}
  - {from: 44, to: 12, start: 4h55m43s, end: 5h13m30s}
