links:
  - {from: '*', to: '*', loss: 0.0046, burst: 6, corrupt: 0.0002, duplicate: 0.0244, reorder: 0.0017, mtu: 0}
outages:
  - {from: 33, to: 5, start: 3h11m12s, end: 3h24m12s}
  - {from: 5, to: 33, start: 3h11m12s, end: 3h24m12s}
  - {from: 5, to: 33, start: 4h46m4s, end: 5h13m11s}
  - {from: 33, to: 5, start: 6h26m14s, end: 6h38m29s}
  - {from: 33, to: 39, start: 2h3m6s, end: 2h13m34s}
  - {from: 39, to: 33, start: 6h31m26s, end: 6h57m28s}
  - {from: 39, to: 40, start: 6s, end: 17m59s}
  - {from: 39, to: 40, start: 2h54m59s, end: 3h1m24s}
  - {from: 40, to: 5, start: 6m38s, end: 19m34s}
  - {from: 5, to: 40, start: 4h44m28s, end: 4h52m26s}
  - {from: 40, to: 5, start: 7h4m10s, end: 7h10m46s}
bearers: [{node: 5, name: lte, rate: 112548, delay: 0.044, loss: 0.0009, routed: true, moves: [2h6m22s], down: [{start: 3h24m22s, end: 3h24m55s}, {start: 1h30m9s, end: 1h30m20s}], deaf: [], noUDP: [{start: 2h34m45s, end: 2h37m28s}]}, {node: 5, name: sat, rate: 11116, address: 127.65.5.2, delay: 0.020, loss: 0.0014, routed: true, moves: [22s], down: [{start: 3h14m56s, end: 4h43m35s}, {start: 2h40m46s, end: 2h43m18s}], deaf: [], noUDP: [{start: 2h6m7s, end: 2h48m51s}]}, {node: 39, name: lte, rate: 148038, delay: 0.029, loss: 0.0033, routed: false, moves: [2h29m38s], down: [{start: 2h36m8s, end: 2h40m28s}, {start: 15m42s, end: 59m29s}], deaf: [{start: 36m19s, end: 37m31s}], noUDP: [{start: 18m21s, end: 20m29s}]}, {node: 39, name: sat, rate: 92087, address: 127.65.39.2, delay: 0.062, loss: 0.0153, routed: false, moves: [2h46m40s], down: [], deaf: [{start: 1h31m8s, end: 1h37m7s}], noUDP: [{start: 2h16m29s, end: 2h17m17s}]}, {node: 35, name: lte, rate: 1198170, delay: 0.050, loss: 0.0012, routed: false, moves: [2h47m48s], down: [{start: 1h44m31s, end: 1h49m42s}, {start: 3h4m34s, end: 3h4m49s}], deaf: [{start: 2h52m46s, end: 2h54m24s}], noUDP: [{start: 3h0m47s, end: 3h41m30s}]}, {node: 35, name: sat, rate: 16696, address: 127.65.35.2, delay: 0.088, loss: 0.0006, routed: false, moves: [59m45s], down: [{start: 2h43m58s, end: 2h51m37s}], deaf: [{start: 1h57m1s, end: 2h46m15s}], noUDP: [{start: 2h45m20s, end: 3h6m59s}]}]
