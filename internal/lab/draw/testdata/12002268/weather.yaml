links:
  - {from: '*', to: '*', loss: 0.0012, burst: 8, corrupt: 0.0002, duplicate: 0.0131, reorder: 0.0094, mtu: 0}
outages:
  - {from: 37, to: 34, start: 1h28m3s, end: 1h43m16s}
  - {from: 34, to: 37, start: 1h28m3s, end: 1h35m40s}
  - {from: 37, to: 34, start: 8h40m35s, end: 9h3m30s}
  - {from: 37, to: 34, start: 10h14m33s, end: 10h31m47s}
  - {from: 34, to: 37, start: 14h37m53s, end: 14h57m48s}
  - {from: 37, to: 34, start: 15h56m12s, end: 16h15m14s}
  - {from: 34, to: 22, start: 1h52m59s, end: 2h2m54s}
  - {from: 22, to: 34, start: 1h48m2s, end: 2h2m54s}
  - {from: 22, to: 34, start: 12h40m58s, end: 12h56m26s}
  - {from: 34, to: 22, start: 16h19m50s, end: 16h33m16s}
