links:
  - {from: '*', to: '*', loss: 0.0007, burst: 6, corrupt: 0.0002, duplicate: 0.0097, reorder: 0.0232, mtu: 0}
outages:
  - {from: 28, to: 34, start: 12h7m47s, end: 12h18m11s}
  - {from: 34, to: 38, start: 9h31m9s, end: 9h40m59s}
  - {from: 34, to: 38, start: 10h26m38s, end: 10h36m32s}
  - {from: 34, to: 38, start: 12h41m56s, end: 13h4m43s}
