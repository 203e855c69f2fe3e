links:
  - {from: '*', to: '*', loss: 0.0011, burst: 7, corrupt: 0.0002, duplicate: 0.0007, reorder: 0.0400, mtu: 0}
outages:
ip: [{node: 24}, {node: 22}, {node: 39, forgets: 1m39s, noUDP: [{start: 1h49m59s, end: 1h51m14s}]}, {node: 15, forgets: 59s, nat: true, moves: [2h32m9s, 1h46m25s, 32m26s]}, {node: 36, forgets: 1m47s, nat: true}]
downloads: [{from: 22, to: 39, start: 1h44m30s, end: 1h45m33s}, {from: 22, to: 15, start: 1h57m16s, end: 2h4m6s}, {from: 22, to: 36, start: 33m6s, end: 46m53s}]
