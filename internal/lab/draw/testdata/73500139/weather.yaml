links:
  - {from: '*', to: '*', loss: 0.0053, burst: 4, corrupt: 0.0002, duplicate: 0.0022, reorder: 0.0277, mtu: 0}
outages:
  - {from: 13, to: 36, start: 31h23m0s, end: 31h42m1s}
  - {from: 36, to: 13, start: 49h55m8s, end: 50h17m52s}
  - {from: 35, to: 36, start: 47h45m48s, end: 48h7m51s}
bearers: [{node: 13, name: lte, rate: 539534, delay: 0.075, loss: 0.0044, routed: false, moves: [9h55m16s], down: [], deaf: [{start: 5h22m50s, end: 5h23m14s}], noUDP: [{start: 25h35m45s, end: 26h29m45s}]}, {node: 13, name: sat, rate: 24202, address: 127.65.13.2, delay: 0.087, loss: 0.0244, routed: false, moves: [30h21m19s], down: [], deaf: [{start: 24h41m17s, end: 24h46m28s}], noUDP: []}, {node: 35, name: lte, rate: 309985, delay: 0.044, loss: 0.0286, routed: false, moves: [14h7m36s], down: [], deaf: [], noUDP: []}, {node: 35, name: sat, rate: 54173, address: 127.65.35.2, delay: 0.023, loss: 0.0029, routed: false, moves: [29h10m47s], down: [{start: 17h58m26s, end: 18h19m57s}], deaf: [{start: 10h49m4s, end: 13h4m8s}], noUDP: [{start: 12h44m0s, end: 13h10m58s}]}]
