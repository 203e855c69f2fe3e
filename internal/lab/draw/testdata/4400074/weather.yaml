links:
  - {from: '*', to: '*', loss: 0.0102, burst: 1, corrupt: 0.0002, duplicate: 0.0060, reorder: 0.0018, mtu: 0}
outages:
  - {from: 12, to: 11, start: 5h58m29s, end: 6h24m22s}
  - {from: 6, to: 12, start: 3h39m27s, end: 3h53m53s}
  - {from: 12, to: 6, start: 6h27m13s, end: 6h34m34s}
  - {from: 12, to: 6, start: 8h13m23s, end: 8h36m0s}
  - {from: 26, to: 6, start: 1h27m2s, end: 1h41m53s}
  - {from: 6, to: 26, start: 2h38m28s, end: 2h45m51s}
  - {from: 6, to: 26, start: 12h16m13s, end: 12h31m2s}
  - {from: 6, to: 16, start: 13h18m12s, end: 13h36m0s}
  - {from: 12, to: 32, start: 6m45s, end: 20m0s}
bearers: [{node: 11, name: lte, rate: 1448543, delay: 0.022, loss: 0.0084, routed: false, moves: [2h42m41s], down: [], deaf: [{start: 5h24m29s, end: 5h26m17s}], noUDP: []}, {node: 11, name: sat, rate: 33763, address: 127.65.11.2, delay: 0.056, loss: 0.0028, routed: false, moves: [5h29m26s], down: [{start: 7m32s, end: 8m0s}], deaf: [], noUDP: []}, {node: 26, name: lte, rate: 823018, delay: 0.042, loss: 0.0022, routed: false, moves: [1h52m54s], down: [{start: 5h25m5s, end: 5h29m4s}, {start: 2h44m17s, end: 2h46m46s}, {start: 2h11m1s, end: 2h11m31s}], deaf: [{start: 27m18s, end: 48m55s}], noUDP: []}, {node: 26, name: sat, rate: 14453, address: 127.65.26.2, delay: 0.074, loss: 0.0776, routed: false, moves: [3h43m34s], down: [{start: 6h34m0s, end: 6h48m31s}, {start: 3h42m37s, end: 6h22m3s}, {start: 4h52m30s, end: 5h1m25s}], deaf: [{start: 2h58m4s, end: 2h59m23s}], noUDP: [{start: 3h56m58s, end: 4h5m34s}]}, {node: 16, name: lte, rate: 902422, delay: 0.313, loss: 0.0022, routed: false, moves: [1h18m3s], down: [{start: 5h21m52s, end: 5h22m13s}, {start: 3h58m5s, end: 4h32m55s}, {start: 3h49m4s, end: 3h53m54s}], deaf: [], noUDP: [{start: 4h47m57s, end: 7h29m57s}]}, {node: 16, name: sat, rate: 196802, address: 127.65.16.2, delay: 0.091, loss: 0.0005, routed: false, moves: [4h11m31s], down: [{start: 4h2m4s, end: 4h2m55s}, {start: 6h11m47s, end: 6h22m17s}, {start: 2h54m35s, end: 2h54m53s}], deaf: [{start: 6h15m5s, end: 8h20m24s}], noUDP: []}, {node: 8, name: lte, rate: 1874072, delay: 0.039, loss: 0.0028, routed: false, moves: [2m3s], down: [{start: 2h49m53s, end: 2h51m11s}], deaf: [{start: 2h21m50s, end: 2h25m24s}], noUDP: []}, {node: 8, name: sat, rate: 52925, address: 127.65.8.2, delay: 0.397, loss: 0.0047, routed: false, moves: [2h41m41s], down: [{start: 3m46s, end: 26m43s}, {start: 3h41m26s, end: 4h11m52s}, {start: 3h49m43s, end: 3h51m26s}], deaf: [], noUDP: [{start: 6h2m47s, end: 6h8m21s}]}]
