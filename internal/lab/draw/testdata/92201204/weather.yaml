links:
  - {from: '*', to: '*', loss: 0.0056, burst: 4, corrupt: 0.0002, duplicate: 0.0028, reorder: 0.0137, mtu: 1333}
outages:
  - {from: 50, to: 12, start: 2h11m27s, end: 2h29m44s}
  - {from: 50, to: 12, start: 7h0m6s, end: 7h5m38s}
  - {from: 50, to: 12, start: 8h14m25s, end: 8h25m19s}
  - {from: 50, to: 26, start: 16m7s, end: 41m24s}
  - {from: 50, to: 26, start: 53m38s, end: 1h8m29s}
  - {from: 26, to: 50, start: 5h50m37s, end: 5h57m48s}
  - {from: 26, to: 50, start: 8h59m37s, end: 9h8m26s}
  - {from: 26, to: 50, start: 10h57m49s, end: 11h11m25s}
  - {from: 50, to: 1, start: 1h46m26s, end: 1h57m19s}
  - {from: 50, to: 1, start: 2h35m20s, end: 2h42m4s}
  - {from: 1, to: 50, start: 2h35m20s, end: 2h42m4s}
  - {from: 1, to: 50, start: 5h53m15s, end: 6h3m49s}
  - {from: 1, to: 50, start: 7h35m57s, end: 7h48m37s}
bearers: [{node: 50, name: lte, rate: 1753122, delay: 0.030, loss: 0.0232, routed: false, moves: [5h6m40s], down: [{start: 3h3m59s, end: 3h4m25s}], deaf: [{start: 4h22m26s, end: 4h23m2s}], noUDP: [{start: 1m52s, end: 50m46s}]}, {node: 50, name: sat, rate: 72642, address: 127.65.50.2, delay: 0.422, loss: 0.0377, routed: false, moves: [2h27m20s], down: [{start: 4h41m28s, end: 5h20m10s}], deaf: [], noUDP: [{start: 47m16s, end: 47m29s}]}, {node: 1, name: lte, rate: 136525, delay: 0.049, loss: 0.0018, routed: false, moves: [2h43m51s], down: [{start: 3h53m5s, end: 3h53m33s}], deaf: [{start: 2h22m40s, end: 2h25m17s}], noUDP: [{start: 6m21s, end: 9m27s}]}, {node: 1, name: sat, rate: 102914, address: 127.65.1.2, delay: 0.461, loss: 0.0648, routed: false, moves: [4h13m50s], down: [{start: 3h24m15s, end: 4h36m50s}], deaf: [], noUDP: [{start: 3h24m6s, end: 3h25m7s}]}]
