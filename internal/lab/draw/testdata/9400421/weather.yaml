links:
  - {from: '*', to: '*', loss: 0.0047, burst: 1, corrupt: 0.0002, duplicate: 0.0074, reorder: 0.0128, mtu: 0}
outages:
  - {from: 12, to: 50, start: 8h45m39s, end: 9h6m58s}
  - {from: 50, to: 45, start: 5m46s, end: 14m44s}
  - {from: 50, to: 45, start: 8h32m15s, end: 8h43m39s}
  - {from: 27, to: 50, start: 6h53m37s, end: 7h21m29s}
  - {from: 27, to: 50, start: 9h11m37s, end: 9h21m25s}
  - {from: 27, to: 50, start: 11h54m16s, end: 12h21m16s}
  - {from: 42, to: 50, start: 11h10m59s, end: 11h22m35s}
  - {from: 42, to: 45, start: 12h14m21s, end: 12h24m1s}
  - {from: 6, to: 45, start: 9s, end: 11m43s}
  - {from: 6, to: 45, start: 6h52m58s, end: 7h3m24s}
  - {from: 6, to: 48, start: 5h52m43s, end: 6h10m5s}
  - {from: 48, to: 6, start: 8h28m38s, end: 8h55m24s}
