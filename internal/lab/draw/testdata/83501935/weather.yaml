links:
  - {from: '*', to: '*', loss: 0.0006, burst: 7, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0010, mtu: 0}
outages:
  - {from: 18, to: 40, start: 10h15m14s, end: 10h24m6s}
  - {from: 45, to: 40, start: 10h9m54s, end: 10h18m44s}
  - {from: 18, to: 45, start: 2h26m43s, end: 2h38m31s}
  - {from: 18, to: 45, start: 6h9m24s, end: 6h15m29s}
  - {from: 18, to: 45, start: 10h21m33s, end: 10h37m35s}
  - {from: 10, to: 18, start: 9h30m3s, end: 9h44m4s}
ip: [{node: 40}, {node: 18}, {node: 45}, {node: 17}, {node: 39}, {node: 10}]
downloads: []
bearers: [{node: 18, name: lte, rate: 101578, delay: 0.111, loss: 0.0422, routed: false, moves: [4h9m55s], down: [{start: 1h17m1s, end: 1h18m29s}], deaf: [{start: 42m55s, end: 1h29m54s}], noUDP: [{start: 7m34s, end: 16m24s}]}, {node: 18, name: sat, rate: 185562, address: 127.65.18.2, delay: 0.442, loss: 0.0111, routed: false, moves: [1h27m24s], down: [], deaf: [], noUDP: []}, {node: 45, name: lte, rate: 241623, delay: 0.041, loss: 0.0034, routed: false, moves: [2h45m9s], down: [{start: 2h43m31s, end: 3h5m48s}], deaf: [], noUDP: [{start: 1m26s, end: 2m38s}]}, {node: 45, name: sat, rate: 13249, address: 127.65.45.2, delay: 0.217, loss: 0.0700, routed: false, moves: [1h16m57s], down: [{start: 59m49s, end: 1h0m33s}], deaf: [], noUDP: [{start: 2h10m37s, end: 2h12m17s}]}, {node: 17, name: lte, rate: 564442, delay: 0.023, loss: 0.0029, routed: false, moves: [1h42m17s], down: [], deaf: [{start: 1h15m23s, end: 2h49m9s}], noUDP: []}, {node: 17, name: sat, rate: 83429, address: 127.65.17.2, delay: 0.238, loss: 0.0169, routed: false, moves: [10m11s], down: [{start: 3h25m47s, end: 3h32m54s}], deaf: [{start: 3h58m53s, end: 4h32m14s}], noUDP: []}, {node: 10, name: lte, rate: 378388, delay: 0.022, loss: 0.0264, routed: false, moves: [2h10m51s], down: [], deaf: [{start: 3h45m59s, end: 3h50m26s}], noUDP: []}, {node: 10, name: sat, rate: 66475, address: 127.65.10.2, delay: 0.044, loss: 0.0371, routed: false, moves: [2h12m59s], down: [{start: 4h30m10s, end: 4h57m42s}, {start: 5h11m13s, end: 5h14m51s}], deaf: [], noUDP: [{start: 2h36m23s, end: 4h28m47s}]}]
