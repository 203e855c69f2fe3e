links:
  - {from: '*', to: '*', loss: 0.0263, burst: 6, corrupt: 0.0002, duplicate: 0.0024, reorder: 0.0044, mtu: 0}
outages:
ip: [{node: 5}, {node: 21}, {node: 27}, {node: 22, forgets: 1m39s}, {node: 8, forgets: 2m35s}, {node: 42, forgets: 1m41s, nat: true}]
downloads: [{from: 21, to: 22, start: 5h15m48s, end: 5h30m8s}, {from: 21, to: 8, start: 1h21m50s, end: 1h25m30s}, {from: 21, to: 42, start: 2h41m37s, end: 2h49m35s}]
