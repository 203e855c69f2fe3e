links:
  - {from: '*', to: '*', loss: 0.0017, burst: 6, corrupt: 0.0002, duplicate: 0.0127, reorder: 0.0053, mtu: 0}
outages:
  - {from: 8, to: 11, start: 1h27m18s, end: 1h55m10s}
  - {from: 11, to: 8, start: 1h36m35s, end: 1h55m10s}
  - {from: 8, to: 11, start: 2h59m0s, end: 3h9m5s}
  - {from: 8, to: 11, start: 3h51m45s, end: 4h1m51s}
  - {from: 11, to: 8, start: 6h47m31s, end: 7h13m55s}
  - {from: 8, to: 11, start: 9h25m20s, end: 9h31m48s}
  - {from: 8, to: 11, start: 13h21m21s, end: 13h28m40s}
  - {from: 42, to: 11, start: 1h26m50s, end: 1h42m13s}
  - {from: 11, to: 14, start: 5m46s, end: 14m18s}
  - {from: 11, to: 14, start: 2h53m46s, end: 3h3m4s}
  - {from: 14, to: 11, start: 2h59m58s, end: 3h12m21s}
  - {from: 11, to: 14, start: 4h24m1s, end: 4h32m54s}
  - {from: 14, to: 11, start: 4h19m35s, end: 4h26m15s}
  - {from: 11, to: 14, start: 7h8m56s, end: 7h29m59s}
  - {from: 8, to: 14, start: 7h53m2s, end: 8h0m7s}
  - {from: 32, to: 11, start: 11m21s, end: 26m17s}
  - {from: 32, to: 11, start: 1h11m9s, end: 1h19m21s}
  - {from: 11, to: 32, start: 2h31m11s, end: 2h37m8s}
  - {from: 11, to: 32, start: 4h21m27s, end: 4h40m38s}
  - {from: 32, to: 11, start: 4h21m27s, end: 4h40m38s}
  - {from: 32, to: 11, start: 5h4m18s, end: 5h15m33s}
  - {from: 11, to: 32, start: 5h52m44s, end: 6h2m37s}
  - {from: 11, to: 32, start: 6h46m18s, end: 6h53m9s}
  - {from: 32, to: 11, start: 9h17m52s, end: 9h24m23s}
  - {from: 32, to: 11, start: 10h32m32s, end: 10h37m35s}
  - {from: 11, to: 32, start: 11h59m3s, end: 12h10m7s}
ip: [{node: 8}, {node: 11}, {node: 42}, {node: 14}, {node: 32}]
downloads: []
bearers: [{node: 11, name: lte, rate: 873123, delay: 0.239, loss: 0.0005, routed: false, moves: [6h37m16s], down: [{start: 2h52m25s, end: 2h52m45s}], deaf: [], noUDP: []}, {node: 11, name: sat, rate: 31717, address: 127.65.11.2, delay: 0.189, loss: 0.0379, routed: false, moves: [3h4m8s], down: [{start: 6h42m15s, end: 6h49m50s}, {start: 5h43m53s, end: 7h1m42s}], deaf: [], noUDP: [{start: 2h17m33s, end: 2h42m24s}]}, {node: 42, name: lte, rate: 352656, delay: 0.069, loss: 0.0190, routed: true, moves: [3h45m1s], down: [{start: 3h43m9s, end: 6h4m21s}, {start: 35m20s, end: 1h0m37s}, {start: 4h56m36s, end: 4h59m8s}], deaf: [{start: 6h8m59s, end: 6h9m59s}], noUDP: [{start: 2h58m29s, end: 5h39m17s}]}, {node: 42, name: sat, rate: 12135, address: 127.65.42.2, delay: 0.246, loss: 0.0043, routed: true, moves: [5h45m48s], down: [{start: 6h42m37s, end: 6h42m56s}], deaf: [{start: 4h29m21s, end: 4h47m48s}], noUDP: []}, {node: 14, name: lte, rate: 333195, delay: 0.579, loss: 0.0010, routed: false, moves: [2h19m25s], down: [{start: 3h4m29s, end: 3h4m39s}], deaf: [], noUDP: []}, {node: 14, name: sat, rate: 69759, address: 127.65.14.2, delay: 0.025, loss: 0.0320, routed: false, moves: [6h58m28s], down: [{start: 5h38m44s, end: 6h17m34s}, {start: 53m5s, end: 1h41m53s}], deaf: [], noUDP: []}, {node: 32, name: lte, rate: 835507, delay: 0.094, loss: 0.0018, routed: false, moves: [6h44m33s], down: [{start: 5h54m52s, end: 5h55m40s}, {start: 5h56m46s, end: 6h24m7s}], deaf: [{start: 5h0m12s, end: 5h15m38s}], noUDP: [{start: 4h21m38s, end: 4h29m51s}]}, {node: 32, name: sat, rate: 43052, address: 127.65.32.2, delay: 0.527, loss: 0.0058, routed: false, moves: [22m45s], down: [{start: 4h17m16s, end: 4h18m17s}, {start: 4h21m46s, end: 4h24m8s}, {start: 4h16m18s, end: 4h16m31s}], deaf: [], noUDP: []}]
