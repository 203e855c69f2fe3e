links:
  - {from: '*', to: '*', loss: 0.0594, burst: 2, corrupt: 0.0002, duplicate: 0.0019, reorder: 0.0045, mtu: 1280}
outages:
  - {from: 45, to: 42, start: 4h43m11s, end: 4h54m33s}
  - {from: 45, to: 42, start: 6h54m47s, end: 7h7m11s}
  - {from: 45, to: 42, start: 7h46m31s, end: 7h51m34s}
  - {from: 42, to: 45, start: 8h38m28s, end: 8h52m51s}
  - {from: 34, to: 42, start: 4h52m45s, end: 5h11m25s}
  - {from: 42, to: 34, start: 6h6m0s, end: 6h20m37s}
  - {from: 42, to: 34, start: 7h44m14s, end: 8h3m31s}
  - {from: 42, to: 34, start: 9h54m30s, end: 10h13m34s}
  - {from: 42, to: 34, start: 11h17m20s, end: 11h40m34s}
  - {from: 34, to: 42, start: 11h25m5s, end: 11h40m34s}
bearers: [{node: 42, name: lte, rate: 385168, delay: 0.355, loss: 0.0023, routed: false, moves: [1h7m3s], down: [], deaf: [], noUDP: [{start: 4h30m6s, end: 5h4m57s}]}, {node: 42, name: sat, rate: 30687, address: 127.65.42.2, delay: 0.470, loss: 0.0020, routed: false, moves: [5h45m46s], down: [], deaf: [], noUDP: []}, {node: 34, name: lte, rate: 136425, delay: 0.045, loss: 0.0410, routed: true, moves: [1h52m47s], down: [{start: 2h6m45s, end: 2h7m5s}], deaf: [], noUDP: []}, {node: 34, name: sat, rate: 59814, address: 127.65.34.2, delay: 0.158, loss: 0.0145, routed: true, moves: [1h51m5s], down: [{start: 1h17m43s, end: 1h21m9s}], deaf: [], noUDP: []}]
