links:
  - {from: '*', to: '*', loss: 0.0018, burst: 7, corrupt: 0.0002, duplicate: 0.0035, reorder: 0.0035, mtu: 0}
outages:
  - {from: 40, to: 48, start: 9h9m17s, end: 9h25m32s}
  - {from: 40, to: 48, start: 10h59m43s, end: 11h17m10s}
  - {from: 22, to: 48, start: 5h48m33s, end: 5h57m57s}
  - {from: 48, to: 22, start: 7h12m12s, end: 7h30m7s}
  - {from: 48, to: 22, start: 8h34m3s, end: 8h42m18s}
  - {from: 48, to: 46, start: 6h43m28s, end: 6h51m59s}
  - {from: 46, to: 48, start: 12h36m13s, end: 12h47m28s}
