links:
  - {from: '*', to: '*', loss: 0.0248, burst: 4, corrupt: 0.0002, duplicate: 0.0201, reorder: 0.0035, mtu: 0}
outages:
  - {from: 49, to: 30, start: 11h2m43s, end: 11h15m26s}
  - {from: 49, to: 47, start: 1h38m10s, end: 1h51m11s}
  - {from: 11, to: 30, start: 28s, end: 24m5s}
  - {from: 30, to: 11, start: 1h41m50s, end: 1h52m48s}
  - {from: 11, to: 30, start: 6h55m30s, end: 7h11m40s}
  - {from: 30, to: 11, start: 11h5m0s, end: 11h11m53s}
bearers: [{node: 30, name: lte, rate: 742095, delay: 0.151, loss: 0.0027, routed: false, moves: [3h33m22s], down: [], deaf: [], noUDP: []}, {node: 30, name: sat, rate: 74869, address: 127.65.30.2, delay: 0.030, loss: 0.0797, routed: false, moves: [5h50m43s], down: [{start: 5h25m34s, end: 5h26m18s}, {start: 5h52m28s, end: 6h16m39s}, {start: 5h11m15s, end: 7h18m49s}], deaf: [], noUDP: [{start: 3h55m16s, end: 6h16m37s}]}, {node: 47, name: lte, rate: 539427, delay: 0.028, loss: 0.0044, routed: false, moves: [3h17m32s], down: [], deaf: [{start: 3h46m23s, end: 3h50m37s}], noUDP: [{start: 4h6m56s, end: 4h7m47s}]}, {node: 47, name: sat, rate: 69906, address: 127.65.47.2, delay: 0.070, loss: 0.0008, routed: false, moves: [44m42s], down: [{start: 11m35s, end: 12m15s}, {start: 6m44s, end: 8m45s}, {start: 1h26m34s, end: 1h27m4s}], deaf: [{start: 3h31m35s, end: 3h35m2s}], noUDP: []}]
