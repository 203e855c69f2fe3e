links:
  - {from: '*', to: '*', loss: 0.0115, burst: 6, corrupt: 0.0002, duplicate: 0.0029, reorder: 0.0063, mtu: 0}
outages:
  - {from: 8, to: 16, start: 4h41m47s, end: 4h49m36s}
  - {from: 8, to: 16, start: 18h30m57s, end: 18h39m54s}
  - {from: 16, to: 8, start: 21h10m42s, end: 21h25m38s}
  - {from: 16, to: 8, start: 22h13m10s, end: 22h34m34s}
  - {from: 8, to: 6, start: 19h48m2s, end: 19h54m49s}
  - {from: 6, to: 8, start: 27h16m35s, end: 27h29m41s}
  - {from: 7, to: 8, start: 13h34m54s, end: 13h46m25s}
  - {from: 14, to: 7, start: 3h40m56s, end: 4h3m58s}
  - {from: 14, to: 7, start: 8h50m46s, end: 8h58m37s}
  - {from: 7, to: 14, start: 12h56m29s, end: 13h8m50s}
  - {from: 6, to: '*', start: 2h37m31s, end: 8h31m13s}
ip: [{node: 16}, {node: 8}, {node: 14}, {node: 6}, {node: 7}]
downloads: []
