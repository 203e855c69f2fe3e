links:
  - {from: '*', to: '*', loss: 0.0689, burst: 1, corrupt: 0.0002, duplicate: 0.0010, reorder: 0.0226, mtu: 0}
outages:
ip: [{node: 29}, {node: 37}, {node: 44}, {node: 50}, {node: 6, forgets: 1m58s, nat: true, moves: [1h0m33s, 36m5s, 2m21s]}, {node: 48, forgets: 1m40s, nat: true, moves: [1h11m55s, 1h3m38s, 55m51s]}]
downloads: [{from: 37, to: 6, start: 38m20s, end: 1h4m55s}, {from: 37, to: 48, start: 1h17m57s, end: 2h9m36s}]
