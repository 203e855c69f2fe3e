links:
  - {from: '*', to: '*', loss: 0.0092, burst: 2, corrupt: 0.0002, duplicate: 0.0041, reorder: 0.0054, mtu: 0}
outages:
  - {from: 12, to: 35, start: 2h40m17s, end: 2h51m44s}
  - {from: 35, to: 16, start: 2h28m30s, end: 2h36m58s}
  - {from: 35, to: 33, start: 3s, end: 5m26s}
  - {from: 35, to: 33, start: 5h46m22s, end: 6h8m48s}
  - {from: 33, to: 16, start: 4m53s, end: 14m16s}
  - {from: 33, to: 16, start: 4h32m3s, end: 4h38m21s}
  - {from: 32, to: 35, start: 6h7m21s, end: 6h35m23s}
  - {from: 16, to: 11, start: 4s, end: 19m50s}
  - {from: 16, to: 11, start: 2h45m39s, end: 3h5m55s}
  - {from: 11, to: 16, start: 6h49m40s, end: 6h57m35s}
  - {from: 9, to: 16, start: 4h50m56s, end: 5h0m5s}
  - {from: 35, to: 9, start: 4h29m18s, end: 4h46m21s}
  - {from: 9, to: 35, start: 6h27m59s, end: 6h42m49s}
  - {from: 35, to: 9, start: 6h27m59s, end: 6h42m49s}
ip: [{node: 12}, {node: 35}, {node: 16}, {node: 33}, {node: 32}, {node: 11}, {node: 9}]
downloads: []
