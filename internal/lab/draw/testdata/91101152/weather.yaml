links:
  - {from: '*', to: '*', loss: 0.0400, burst: 2, corrupt: 0.0002, duplicate: 0.0054, reorder: 0.0253, mtu: 0}
outages:
  - {from: 41, to: 32, start: 5h1m10s, end: 5h13m33s}
  - {from: 41, to: 32, start: 8h5m6s, end: 8h14m8s}
  - {from: 30, to: 32, start: 16h40m55s, end: 16h50m40s}
  - {from: 41, to: 30, start: 5h24m55s, end: 5h34m36s}
  - {from: 47, to: 30, start: 10h6m7s, end: 10h25m4s}
  - {from: 8, to: 30, start: 16h53m7s, end: 17h3m38s}
  - {from: 8, to: 47, start: 2h59m53s, end: 3h10m9s}
  - {from: 8, to: 47, start: 5h44m38s, end: 5h53m44s}
  - {from: 47, to: 8, start: 8h13m54s, end: 8h30m12s}
  - {from: 41, to: 34, start: 10h1m7s, end: 10h15m8s}
  - {from: 34, to: 47, start: 16h14m44s, end: 16h27m55s}
