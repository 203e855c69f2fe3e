links:
  - {from: '*', to: '*', loss: 0.0769, burst: 8, corrupt: 0.0002, duplicate: 0.0058, reorder: 0.0183, mtu: 0}
outages:
  - {from: 17, to: 33, start: 10h30m2s, end: 10h39m39s}
  - {from: 37, to: 33, start: 7h35m15s, end: 7h49m20s}
  - {from: 18, to: 40, start: 10h17m37s, end: 10h31m8s}
ip: [{node: 33}, {node: 17}, {node: 40}, {node: 38}, {node: 37}, {node: 18}]
downloads: []
