links:
  - {from: '*', to: '*', loss: 0.0019, burst: 6, corrupt: 0.0002, duplicate: 0.0039, reorder: 0.0045, mtu: 0}
outages:
  - {from: 28, to: 39, start: 5h40m50s, end: 5h57m4s}
  - {from: 39, to: 28, start: 16h47m41s, end: 16h56m4s}
  - {from: 39, to: 28, start: 22h35m32s, end: 22h53m10s}
  - {from: 28, to: 39, start: 36h13m25s, end: 36h42m18s}
  - {from: 39, to: 28, start: 54h0m9s, end: 54h8m10s}
  - {from: 39, to: 22, start: 12h11m11s, end: 12h19m28s}
  - {from: 22, to: 39, start: 17h10m55s, end: 17h35m41s}
  - {from: 39, to: 22, start: 28h6m7s, end: 28h26m5s}
  - {from: 22, to: 39, start: 40h29m4s, end: 40h38m1s}
ip: [{node: 28}, {node: 39}, {node: 22}]
downloads: []
