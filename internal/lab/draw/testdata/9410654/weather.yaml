links:
  - {from: '*', to: '*', loss: 0.0038, burst: 1, corrupt: 0.0002, duplicate: 0.0123, reorder: 0.0429, mtu: 0}
outages:
  - {from: 4, to: 22, start: 6h49m30s, end: 7h9m15s}
  - {from: 4, to: 33, start: 1h29m35s, end: 1h42m8s}
  - {from: 4, to: 33, start: 5h37m31s, end: 5h52m42s}
  - {from: 4, to: 33, start: 6h12m1s, end: 6h27m26s}
  - {from: 4, to: 33, start: 8h55m58s, end: 9h4m18s}
  - {from: 33, to: 4, start: 8h55m58s, end: 9h4m18s}
  - {from: 7, to: 4, start: 14h51m51s, end: 15h9m9s}
  - {from: 40, to: 7, start: 1h13m59s, end: 1h25m10s}
  - {from: 40, to: 7, start: 1h38m13s, end: 1h51m32s}
  - {from: 7, to: 40, start: 14h7m2s, end: 14h22m19s}
  - {from: 12, to: 7, start: 1h17m49s, end: 1h27m50s}
  - {from: 18, to: 7, start: 1h45m2s, end: 1h56m31s}
