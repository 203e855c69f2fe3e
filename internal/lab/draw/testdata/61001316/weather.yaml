links:
  - {from: '*', to: '*', loss: 0.0443, burst: 7, corrupt: 0.0002, duplicate: 0.0015, reorder: 0.0029, mtu: 0}
outages:
  - {from: 10, to: 28, start: 1h50m44s, end: 2h17m35s}
  - {from: 28, to: 10, start: 3h26m28s, end: 3h37m4s}
  - {from: 10, to: 46, start: 39s, end: 14m21s}
  - {from: 46, to: 19, start: 1s, end: 26m22s}
  - {from: 46, to: 19, start: 5h32m9s, end: 5h45m46s}
  - {from: 23, to: 19, start: 5h20m52s, end: 5h33m21s}
  - {from: 46, to: 23, start: 2h42m31s, end: 2h52m51s}
  - {from: 46, to: 23, start: 5h17m28s, end: 5h29m9s}
  - {from: 10, to: 4, start: 51m40s, end: 1h7m3s}
  - {from: 10, to: 4, start: 1h38m19s, end: 1h53m54s}
  - {from: 10, to: 4, start: 3h24m39s, end: 3h31m1s}
  - {from: 28, to: 39, start: 6h25m36s, end: 6h35m59s}
ip: [{node: 10}, {node: 28}, {node: 46}, {node: 19}, {node: 23}, {node: 4}, {node: 39}]
downloads: []
