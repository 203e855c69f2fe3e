links:
  - {from: '*', to: '*', loss: 0.0725, burst: 7, corrupt: 0.0002, duplicate: 0.0015, reorder: 0.0023, mtu: 0}
outages:
  - {from: 18, to: 16, start: 7h19m13s, end: 7h26m30s}
  - {from: 18, to: 16, start: 21h43m37s, end: 22h2m24s}
  - {from: 16, to: 18, start: 24h40m43s, end: 24h48m26s}
  - {from: 16, to: 18, start: 34h52m12s, end: 35h5m57s}
  - {from: 18, to: 16, start: 46h20m28s, end: 46h36m55s}
  - {from: 16, to: 18, start: 52h2m1s, end: 52h11m31s}
  - {from: 18, to: 16, start: 52h25m39s, end: 52h36m44s}
  - {from: 41, to: 18, start: 14h55m45s, end: 15h11m10s}
  - {from: 41, to: 18, start: 19h45m16s, end: 19h55m22s}
  - {from: 18, to: 41, start: 21h46m45s, end: 22h3m34s}
  - {from: 18, to: 41, start: 37h3m7s, end: 37h20m34s}
  - {from: 41, to: 18, start: 49h26m45s, end: 49h39m19s}
  - {from: 41, to: 18, start: 51h0m1s, end: 51h13m47s}
bearers: [{node: 18, name: lte, rate: 435814, delay: 0.043, loss: 0.0075, routed: false, moves: [8h31m39s], down: [{start: 11h56m20s, end: 13h51m55s}, {start: 18h35m24s, end: 18h42m38s}], deaf: [], noUDP: []}, {node: 18, name: sat, rate: 48873, address: 127.65.18.2, delay: 0.430, loss: 0.0010, routed: false, moves: [23h29m29s], down: [{start: 18h32m14s, end: 18h37m8s}, {start: 31h2m48s, end: 31h34m25s}, {start: 19h59m53s, end: 20h0m14s}], deaf: [], noUDP: []}, {node: 41, name: lte, rate: 1190521, delay: 0.443, loss: 0.0329, routed: false, moves: [29h28m19s], down: [{start: 28h48m41s, end: 29h34m21s}], deaf: [], noUDP: [{start: 8h20m46s, end: 8h21m4s}]}, {node: 41, name: sat, rate: 41096, address: 127.65.41.2, delay: 0.160, loss: 0.0030, routed: false, moves: [11h36m51s], down: [], deaf: [], noUDP: []}]
