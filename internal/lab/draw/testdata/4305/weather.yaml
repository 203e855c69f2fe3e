links:
  - {from: '*', to: '*', loss: 0.0097, burst: 8, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0277}
outages:
  - {from: 38, to: 36, start: 5h20m41s, end: 5h29m15s}
  - {from: 36, to: 18, start: 2h36m19s, end: 2h49m16s}
  - {from: 18, to: 36, start: 4h57m53s, end: 5h9m28s}
  - {from: 25, to: 18, start: 12h50m23s, end: 13h7m26s}
  - {from: 10, to: 18, start: 4h43m18s, end: 4h51m37s}
  - {from: 18, to: 10, start: 8h9m0s, end: 8h15m43s}
  - {from: 18, to: 34, start: 3h31m31s, end: 4h0m36s}
