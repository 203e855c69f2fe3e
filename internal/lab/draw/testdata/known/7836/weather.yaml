links:
  - {from: '*', to: '*', loss: 0.0171, burst: 8, corrupt: 0.0002, duplicate: 0.0014, reorder: 0.0021, mtu: 0}
outages:
  - {from: 28, to: 32, start: 8h18m50s, end: 8h47m30s}
  - {from: 49, to: 28, start: 4s, end: 12m7s}
  - {from: 49, to: 28, start: 6h40m39s, end: 6h47m0s}
  - {from: 49, to: 31, start: 5m36s, end: 31m31s}
  - {from: 49, to: 31, start: 3h31m12s, end: 3h42m59s}
  - {from: 31, to: 32, start: 1h17m20s, end: 1h33m4s}
  - {from: 49, to: 7, start: 3h19m13s, end: 3h31m33s}
ip: [{node: 28}, {node: 32}, {node: 49}, {node: 31}, {node: 7}]
downloads: []
