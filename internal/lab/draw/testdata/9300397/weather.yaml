links:
  - {from: '*', to: '*', loss: 0.0517, burst: 2, corrupt: 0.0002, duplicate: 0.0013, reorder: 0.0017, mtu: 1498}
outages:
  - {from: 31, to: 24, start: 6m2s, end: 20m1s}
  - {from: 24, to: 31, start: 1h37m19s, end: 1h56m55s}
  - {from: 31, to: 24, start: 1h27m31s, end: 1h42m13s}
  - {from: 24, to: 31, start: 8h37m2s, end: 8h46m45s}
  - {from: 2, to: 24, start: 6h14m48s, end: 6h29m26s}
  - {from: 2, to: 24, start: 8h36m2s, end: 8h49m19s}
  - {from: 24, to: 2, start: 8h29m23s, end: 8h49m19s}
  - {from: 24, to: 2, start: 10h23m13s, end: 10h30m37s}
  - {from: 50, to: 2, start: 5s, end: 13m0s}
  - {from: 2, to: 50, start: 3h30m51s, end: 3h38m4s}
  - {from: 50, to: 2, start: 3h30m51s, end: 3h38m4s}
  - {from: 2, to: 50, start: 8h52m27s, end: 9h0m21s}
bearers: [{node: 31, name: lte, rate: 150484, delay: 0.355, loss: 0.0039, routed: false, moves: [2h9m44s], down: [{start: 40m41s, end: 41m17s}, {start: 5h39m2s, end: 5h39m45s}], deaf: [{start: 3h34m59s, end: 3h35m12s}], noUDP: []}, {node: 31, name: sat, rate: 11191, address: 127.65.31.2, delay: 0.080, loss: 0.0154, routed: false, moves: [4h57m39s], down: [{start: 3h21m23s, end: 3h32m57s}, {start: 2h56m56s, end: 3h1m53s}, {start: 1h49m45s, end: 1h50m23s}], deaf: [], noUDP: []}, {node: 2, name: lte, rate: 194153, delay: 0.202, loss: 0.0180, routed: false, moves: [1h30m21s], down: [{start: 46m39s, end: 1h17m27s}, {start: 42m31s, end: 47m50s}], deaf: [{start: 5h44m54s, end: 5h57m38s}], noUDP: []}, {node: 2, name: sat, rate: 40687, address: 127.65.2.2, delay: 0.387, loss: 0.0682, routed: false, moves: [5h19m54s], down: [{start: 2h12m53s, end: 2h41m51s}, {start: 4h29m40s, end: 4h32m36s}, {start: 3h35m59s, end: 5h46m23s}], deaf: [], noUDP: []}]
