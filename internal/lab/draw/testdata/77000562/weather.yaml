links:
  - {from: '*', to: '*', loss: 0.0212, burst: 8, corrupt: 0.0002, duplicate: 0.0027, reorder: 0.0010, mtu: 0}
outages:
  - {from: 21, to: 1, start: 5h31m48s, end: 5h40m56s}
  - {from: 37, to: 21, start: 4m45s, end: 17m29s}
  - {from: 21, to: 37, start: 1h38m11s, end: 1h53m55s}
  - {from: 37, to: 1, start: 6h57m1s, end: 7h5m6s}
  - {from: 1, to: 37, start: 7h2m24s, end: 7h13m10s}
  - {from: 24, to: 21, start: 56m51s, end: 1h16m50s}
  - {from: 24, to: 21, start: 6h6m14s, end: 6h16m27s}
  - {from: 24, to: 37, start: 4h32m21s, end: 4h42m16s}
ip: [{node: 1}, {node: 21}, {node: 37}, {node: 24}, {node: 50}]
downloads: []
bearers: [{node: 21, name: lte, rate: 934915, delay: 0.169, loss: 0.0030, routed: false, moves: [3h56m56s], down: [{start: 3h1m18s, end: 3h2m59s}], deaf: [{start: 1h9m39s, end: 1h10m13s}], noUDP: [{start: 2h7m39s, end: 4h12m50s}]}, {node: 21, name: sat, rate: 15672, address: 127.65.21.2, delay: 0.183, loss: 0.0006, routed: false, moves: [1h29m20s], down: [], deaf: [{start: 1h49m18s, end: 2h26m8s}], noUDP: [{start: 3h10m2s, end: 3h12m19s}]}, {node: 50, name: lte, rate: 412373, delay: 0.323, loss: 0.0005, routed: false, moves: [35m25s], down: [{start: 2h48m23s, end: 2h48m42s}, {start: 1m56s, end: 10m29s}, {start: 11m9s, end: 17m49s}], deaf: [], noUDP: []}, {node: 50, name: sat, rate: 138647, address: 127.65.50.2, delay: 0.032, loss: 0.0049, routed: false, moves: [2h28m22s], down: [{start: 1h28m39s, end: 2h11m46s}], deaf: [], noUDP: []}]
