links:
  - {from: '*', to: '*', loss: 0.0013, burst: 5, corrupt: 0.0002, duplicate: 0.0066, reorder: 0.0088, mtu: 0}
outages:
  - {from: 25, to: '*', start: 15m16s, end: 7h11m11s}
  - {from: 25, to: '*', start: 26m38s, end: 51m34s}
  - {from: 25, to: '*', start: 26m54s, end: 43m10s}
  - {from: 25, to: '*', start: 43m9s, end: 11h52m37s}
  - {from: 25, to: '*', start: 51m34s, end: 2h11m35s}
ip: [{node: 38}, {node: 22}, {node: 12}, {node: 25, forgets: 53s}, {node: 39, forgets: 30s, nat: true, moves: [1h38m9s, 47m56s, 1h52m7s], noUDP: [{start: 1h9m13s, end: 1h10m34s}]}, {node: 40}]
downloads: [{from: 22, to: 25, start: 3m30s, end: 5m32s}, {from: 12, to: 39, start: 34m32s, end: 35m53s}]
bearers: [{node: 22, name: lte, rate: 533161, delay: 0.223, loss: 0.0007, routed: false, moves: [10m22s], down: [], deaf: [], noUDP: []}, {node: 22, name: sat, rate: 129359, address: 127.65.22.2, delay: 0.216, loss: 0.0053, routed: false, moves: [3m53s], down: [{start: 20m19s, end: 26m7s}, {start: 1h0m14s, end: 1h0m30s}], deaf: [{start: 1h13m56s, end: 1h14m8s}], noUDP: []}, {node: 25, name: lte, rate: 769616, delay: 0.079, loss: 0.0046, routed: false, moves: [10m22s], down: [], deaf: [{start: 16m23s, end: 16m45s}], noUDP: [{start: 11m8s, end: 13m49s}]}, {node: 25, name: sat, rate: 28214, address: 127.65.25.2, delay: 0.089, loss: 0.0034, routed: false, moves: [6m47s], down: [{start: 1h30m1s, end: 1h30m21s}, {start: 16m5s, end: 19m41s}], deaf: [], noUDP: [{start: 37s, end: 51s}]}, {node: 39, name: lte, rate: 1115545, delay: 0.290, loss: 0.0056, routed: false, moves: [3m15s], down: [{start: 13m8s, end: 19m11s}, {start: 47m26s, end: 50m5s}, {start: 27m55s, end: 36m29s}], deaf: [], noUDP: [{start: 1h41m26s, end: 1h41m37s}]}, {node: 39, name: sat, rate: 80153, address: 127.65.39.2, delay: 0.327, loss: 0.0077, routed: false, moves: [1h8m49s], down: [{start: 1h0m1s, end: 1h0m17s}], deaf: [{start: 1h52m24s, end: 1h54m7s}], noUDP: [{start: 24m17s, end: 24m51s}]}]
