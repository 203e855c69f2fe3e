links:
  - {from: '*', to: '*', loss: 0.0023, burst: 3, corrupt: 0.0002, duplicate: 0.0048, reorder: 0.0027, mtu: 0}
outages:
  - {from: 13, to: '*', start: 6m32s, end: 1h37m51s}
ip: [{node: 50}, {node: 26}, {node: 22}, {node: 13}]
downloads: []
bearers: [{node: 26, name: lte, rate: 104529, delay: 0.537, loss: 0.0258, routed: false, moves: [2h13m20s], down: [{start: 4h52m8s, end: 4h56m29s}, {start: 1h22m52s, end: 1h31m13s}, {start: 47m20s, end: 48m4s}], deaf: [], noUDP: []}, {node: 26, name: sat, rate: 75014, address: 127.65.26.2, delay: 0.025, loss: 0.0027, routed: false, moves: [4h17m26s], down: [], deaf: [{start: 2h3m2s, end: 2h5m7s}], noUDP: [{start: 4h3m56s, end: 4h4m13s}]}, {node: 22, name: lte, rate: 176859, delay: 0.220, loss: 0.0343, routed: true, moves: [4h27m57s], down: [{start: 3h6m41s, end: 3h11m56s}], deaf: [{start: 54m5s, end: 58m6s}], noUDP: []}, {node: 22, name: sat, rate: 13862, address: 127.65.22.2, delay: 0.031, loss: 0.0011, routed: true, moves: [3h51m10s], down: [{start: 4h20m42s, end: 4h28m26s}, {start: 1h2m2s, end: 1h4m55s}, {start: 3h46m23s, end: 3h46m42s}], deaf: [{start: 49m2s, end: 52m25s}], noUDP: []}]
