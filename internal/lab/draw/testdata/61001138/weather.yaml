links:
  - {from: '*', to: '*', loss: 0.0036, burst: 3, corrupt: 0.0002, duplicate: 0.0056, reorder: 0.0011, mtu: 1280}
outages:
  - {from: 37, to: 11, start: 14m57s, end: 21m31s}
  - {from: 11, to: 37, start: 3h18m43s, end: 3h40m9s}
  - {from: 3, to: 19, start: 5h59m5s, end: 6h15m49s}
bearers: [{node: 11, name: lte, rate: 717422, delay: 0.074, loss: 0.0116, routed: false, moves: [2h24m38s], down: [{start: 1h22m25s, end: 1h43m16s}], deaf: [{start: 42m24s, end: 43m17s}], noUDP: []}, {node: 11, name: sat, rate: 53885, address: 127.65.11.2, delay: 0.316, loss: 0.0027, routed: false, moves: [2h43m4s], down: [], deaf: [{start: 5m31s, end: 1h25m59s}], noUDP: [{start: 2h35m28s, end: 2h35m49s}]}, {node: 3, name: lte, rate: 540859, delay: 0.424, loss: 0.0586, routed: false, moves: [1h51m1s], down: [{start: 13m15s, end: 13m26s}, {start: 1h10m27s, end: 1h18m31s}, {start: 2h27m23s, end: 2h28m27s}], deaf: [{start: 2h11m20s, end: 5h8m42s}], noUDP: []}, {node: 3, name: sat, rate: 73137, address: 127.65.3.2, delay: 0.063, loss: 0.0139, routed: false, moves: [2h59m31s], down: [], deaf: [], noUDP: [{start: 3h7m33s, end: 3h29m14s}]}]
