links:
  - {from: '*', to: '*', loss: 0.0026, burst: 7, corrupt: 0.0002, duplicate: 0.0158, reorder: 0.0155, mtu: 0}
outages:
  - {from: 39, to: 11, start: 1h2m45s, end: 1h13m19s}
  - {from: 11, to: 39, start: 8h21m38s, end: 8h50m13s}
  - {from: 2, to: 9, start: 24s, end: 12m10s}
  - {from: 36, to: 9, start: 4h4m16s, end: 4h15m42s}
  - {from: 9, to: 20, start: 2h16m18s, end: 2h33m9s}
  - {from: 20, to: 39, start: 8h5m1s, end: 8h13m25s}
  - {from: 2, to: 23, start: 3h39m30s, end: 4h0m11s}
  - {from: 23, to: 9, start: 6h34m37s, end: 6h48m3s}
bearers: [{node: 11, name: lte, rate: 142528, delay: 0.035, loss: 0.0735, routed: true, moves: [1h11m44s], down: [], deaf: [{start: 2h10m5s, end: 2h35m21s}], noUDP: [{start: 1h27m21s, end: 1h56m10s}]}, {node: 11, name: sat, rate: 59001, address: 127.65.11.2, delay: 0.057, loss: 0.0007, routed: true, moves: [37m43s], down: [], deaf: [{start: 1h36m34s, end: 3h42m21s}], noUDP: [{start: 2h37m16s, end: 2h38m26s}]}, {node: 9, name: lte, rate: 434379, delay: 0.247, loss: 0.0108, routed: false, moves: [55m12s], down: [{start: 3h7m10s, end: 3h53m55s}, {start: 1h4m10s, end: 1h4m44s}, {start: 1h15m13s, end: 1h17m31s}], deaf: [{start: 1m31s, end: 2m45s}], noUDP: []}, {node: 9, name: sat, rate: 164395, address: 127.65.9.2, delay: 0.318, loss: 0.0042, routed: false, moves: [3h23m57s], down: [{start: 12m52s, end: 14m14s}, {start: 2h52m10s, end: 2h53m11s}, {start: 42m51s, end: 43m11s}], deaf: [{start: 42s, end: 2h30m28s}], noUDP: []}, {node: 36, name: lte, rate: 101843, delay: 0.239, loss: 0.0012, routed: true, moves: [2h50m50s], down: [{start: 20m24s, end: 20m35s}, {start: 3h47m26s, end: 3h47m42s}], deaf: [{start: 3h9m58s, end: 3h12m1s}], noUDP: [{start: 4h16m24s, end: 4h46m41s}]}, {node: 36, name: sat, rate: 165091, address: 127.65.36.2, delay: 0.585, loss: 0.0011, routed: true, moves: [1h48m0s], down: [], deaf: [], noUDP: [{start: 3h52m31s, end: 5h12m49s}]}, {node: 20, name: lte, rate: 216831, delay: 0.067, loss: 0.0431, routed: true, moves: [4h23m0s], down: [], deaf: [{start: 4h17m57s, end: 4h43m22s}], noUDP: [{start: 2h34m43s, end: 2h35m8s}]}, {node: 20, name: sat, rate: 33377, address: 127.65.20.2, delay: 0.281, loss: 0.0181, routed: true, moves: [3h41m33s], down: [{start: 2h16m18s, end: 2h44m27s}], deaf: [], noUDP: []}]
