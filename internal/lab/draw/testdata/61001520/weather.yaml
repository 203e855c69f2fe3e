links:
  - {from: '*', to: '*', loss: 0.0334, burst: 2, corrupt: 0.0002, duplicate: 0.0019, reorder: 0.0042, mtu: 1280}
outages:
  - {from: 18, to: 23, start: 3h57m8s, end: 4h6m11s}
  - {from: 18, to: 23, start: 8h26m14s, end: 8h36m51s}
  - {from: 32, to: 18, start: 4h50m20s, end: 5h2m14s}
bearers: [{node: 23, name: lte, rate: 1431823, delay: 0.118, loss: 0.0068, routed: true, moves: [1h43m21s], down: [{start: 57m25s, end: 1h2m30s}, {start: 2h56m30s, end: 4h17m21s}, {start: 1h16m50s, end: 1h28m8s}], deaf: [], noUDP: []}, {node: 23, name: sat, rate: 12341, address: 127.65.23.2, delay: 0.579, loss: 0.0037, routed: true, moves: [2h54m55s], down: [{start: 4h24m19s, end: 4h45m37s}, {start: 3h8m35s, end: 3h9m14s}], deaf: [{start: 2h35m26s, end: 2h53m15s}], noUDP: [{start: 2h16m29s, end: 3h5m53s}]}]
