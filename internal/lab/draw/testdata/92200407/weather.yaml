links:
  - {from: '*', to: '*', loss: 0.0013, burst: 4, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0337, mtu: 0}
outages:
  - {from: 4, to: 44, start: 2h32m0s, end: 2h44m39s}
  - {from: 4, to: 44, start: 3h48m18s, end: 4h1m36s}
  - {from: 44, to: 4, start: 5h49m46s, end: 6h7m26s}
  - {from: 4, to: 44, start: 6h24m47s, end: 6h30m1s}
  - {from: 4, to: 44, start: 7h44m55s, end: 7h52m51s}
  - {from: 44, to: 4, start: 10h7m53s, end: 10h24m15s}
  - {from: 4, to: 19, start: 1h39m35s, end: 1h52m54s}
  - {from: 4, to: 19, start: 2h8m35s, end: 2h28m4s}
  - {from: 4, to: 19, start: 2h56m10s, end: 3h4m18s}
  - {from: 4, to: 19, start: 9h46m54s, end: 10h0m31s}
  - {from: 19, to: 4, start: 9h55m58s, end: 10h14m7s}
  - {from: 19, to: 44, start: 8h5m5s, end: 8h22m8s}
  - {from: 19, to: 44, start: 9h6m23s, end: 9h20m50s}
  - {from: 35, to: 19, start: 3h54m46s, end: 4h1m59s}
  - {from: 19, to: 35, start: 6h12m37s, end: 6h23m37s}
bearers: [{node: 4, name: lte, rate: 191541, delay: 0.455, loss: 0.0049, routed: true, moves: [2h29m53s], down: [{start: 3h5m9s, end: 4h9m20s}, {start: 1h3m47s, end: 3h29m19s}], deaf: [{start: 4h42m3s, end: 4h48m1s}], noUDP: [{start: 2h1m20s, end: 3h40m30s}]}, {node: 4, name: sat, rate: 144022, address: 127.65.4.2, delay: 0.510, loss: 0.0773, routed: true, moves: [2h31m5s], down: [], deaf: [{start: 5h0m3s, end: 5h0m44s}], noUDP: [{start: 3h24m50s, end: 3h25m9s}]}, {node: 35, name: lte, rate: 720569, delay: 0.146, loss: 0.0714, routed: false, moves: [3h36m3s], down: [{start: 3h28m59s, end: 5h19m40s}], deaf: [{start: 14m1s, end: 14m59s}], noUDP: []}, {node: 35, name: sat, rate: 33408, address: 127.65.35.2, delay: 0.053, loss: 0.0011, routed: false, moves: [3h13m58s], down: [{start: 2h11m37s, end: 2h15m20s}, {start: 1h50m30s, end: 2h1m19s}, {start: 52m45s, end: 2h27m57s}], deaf: [{start: 2h16m50s, end: 2h52m36s}], noUDP: []}]
