links:
  - {from: '*', to: '*', loss: 0.0017, burst: 4, corrupt: 0.0002, duplicate: 0.0136, reorder: 0.0023, mtu: 0}
outages:
  - {from: 17, to: 37, start: 10h42m29s, end: 10h48m30s}
  - {from: 48, to: 37, start: 1h23m28s, end: 1h35m5s}
  - {from: 49, to: 17, start: 3h6m35s, end: 3h18m35s}
bearers: [{node: 17, name: lte, rate: 1102783, delay: 0.180, loss: 0.0046, routed: true, moves: [4h23m42s], down: [{start: 3h48m36s, end: 4h5m56s}], deaf: [{start: 6h12m53s, end: 6h18m58s}], noUDP: []}, {node: 17, name: sat, rate: 168258, address: 127.65.17.2, delay: 0.135, loss: 0.0161, routed: true, moves: [5h10m6s], down: [], deaf: [{start: 4h40m27s, end: 4h43m0s}], noUDP: [{start: 46m57s, end: 1h49m58s}]}, {node: 48, name: lte, rate: 128321, delay: 0.113, loss: 0.0059, routed: false, moves: [56m5s], down: [{start: 5h13m55s, end: 5h18m27s}, {start: 4h37m55s, end: 6h43m30s}, {start: 8m32s, end: 2h18m21s}], deaf: [], noUDP: []}, {node: 48, name: sat, rate: 52574, address: 127.65.48.2, delay: 0.109, loss: 0.0010, routed: false, moves: [4h56m49s], down: [{start: 1h33m9s, end: 1h48m34s}, {start: 4h4m4s, end: 4h4m29s}], deaf: [], noUDP: []}]
