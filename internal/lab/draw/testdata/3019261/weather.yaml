links:
  - {from: '*', to: '*', loss: 0.0012, burst: 6, corrupt: 0.0002, duplicate: 0.0014, reorder: 0.0025, mtu: 1489}
outages:
  - {from: 35, to: 31, start: 3h41m0s, end: 3h59m31s}
  - {from: 35, to: 33, start: 22m52s, end: 33m6s}
  - {from: 35, to: 33, start: 1h19m49s, end: 1h34m30s}
  - {from: 33, to: 35, start: 1h19m49s, end: 1h34m30s}
  - {from: 35, to: 22, start: 3m52s, end: 11m4s}
  - {from: 22, to: 35, start: 16s, end: 5m40s}
  - {from: 35, to: 22, start: 1h43m36s, end: 2h12m31s}
  - {from: 9, to: 35, start: 1h29m28s, end: 1h44m3s}
  - {from: 35, to: 9, start: 2h55m30s, end: 3h3m7s}
  - {from: 35, to: 9, start: 4h23m48s, end: 4h37m9s}
  - {from: 35, to: 9, start: 5h47m23s, end: 6h8m12s}
