links:
  - {from: '*', to: '*', loss: 0.0270, burst: 5, corrupt: 0.0002, duplicate: 0.0006, reorder: 0.0086, mtu: 0}
outages:
bearers: [{node: 37, name: lte, rate: 541220, delay: 0.374, loss: 0.0022, routed: true, moves: [2h42m29s], down: [{start: 53m47s, end: 54m41s}, {start: 1h22m56s, end: 1h38m18s}], deaf: [{start: 6m9s, end: 3h3m26s}], noUDP: []}, {node: 37, name: sat, rate: 21524, address: 127.65.37.2, delay: 0.021, loss: 0.0150, routed: true, moves: [2h45m13s], down: [{start: 2h23m53s, end: 3h34m15s}], deaf: [], noUDP: []}]
