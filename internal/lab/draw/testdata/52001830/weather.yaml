links:
  - {from: '*', to: '*', loss: 0.0250, burst: 3, corrupt: 0.0002, duplicate: 0.0005, reorder: 0.0029, mtu: 0}
outages:
  - {from: 25, to: 49, start: 8h39m7s, end: 8h53m42s}
  - {from: 49, to: 25, start: 8h31m50s, end: 8h42m46s}
  - {from: 49, to: 29, start: 10h23m21s, end: 10h41m41s}
  - {from: 49, to: 35, start: 4h59m16s, end: 5h10m5s}
bearers: [{node: 49, name: lte, rate: 548309, delay: 0.060, loss: 0.0071, routed: true, moves: [3h22m22s], down: [{start: 2h26m4s, end: 2h26m58s}, {start: 5h51m54s, end: 5h52m7s}, {start: 6h4m38s, end: 6h5m52s}], deaf: [{start: 1h29m25s, end: 3h49m36s}], noUDP: []}, {node: 49, name: sat, rate: 15054, address: 127.65.49.2, delay: 0.071, loss: 0.0041, routed: true, moves: [2h27m16s], down: [], deaf: [], noUDP: [{start: 52m45s, end: 2h31m56s}]}, {node: 29, name: lte, rate: 1882041, delay: 0.029, loss: 0.0043, routed: false, moves: [1h37m33s], down: [{start: 4h49m27s, end: 6h12m21s}], deaf: [], noUDP: []}, {node: 29, name: sat, rate: 128991, address: 127.65.29.2, delay: 0.105, loss: 0.0207, routed: false, moves: [1h44m58s], down: [{start: 2h56m29s, end: 3h12m22s}, {start: 4h15m49s, end: 4h16m36s}], deaf: [], noUDP: [{start: 2h6m2s, end: 2h7m32s}]}]
