links:
  - {from: '*', to: '*', loss: 0.0010, burst: 7, corrupt: 0.0002, duplicate: 0.0031, reorder: 0.0021, mtu: 0}
outages:
  - {from: 32, to: 20, start: 10h12m25s, end: 10h21m4s}
  - {from: 44, to: 20, start: 3h47m8s, end: 4h0m50s}
  - {from: 20, to: 44, start: 14h17m23s, end: 14h33m41s}
  - {from: 20, to: 29, start: 9h2m41s, end: 9h21m42s}
  - {from: 29, to: 20, start: 10h1m21s, end: 10h20m16s}
  - {from: 29, to: 20, start: 13h9m57s, end: 13h19m12s}
bearers: [{node: 20, name: lte, rate: 549260, delay: 0.022, loss: 0.0240, routed: false, moves: [6h27m48s], down: [{start: 1h5m16s, end: 1h5m27s}], deaf: [{start: 1h34m56s, end: 1h35m15s}], noUDP: [{start: 2h44m59s, end: 2h45m18s}]}, {node: 20, name: sat, rate: 21700, address: 127.65.20.2, delay: 0.062, loss: 0.0390, routed: false, moves: [7h17m18s], down: [], deaf: [{start: 39m13s, end: 1h0m5s}], noUDP: [{start: 7m45s, end: 8m21s}]}]
