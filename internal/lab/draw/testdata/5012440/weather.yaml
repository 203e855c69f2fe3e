links:
  - {from: '*', to: '*', loss: 0.0016, burst: 7, corrupt: 0.0002, duplicate: 0.0051, reorder: 0.0095, mtu: 1280}
outages:
  - {from: 4, to: 11, start: 3h40m24s, end: 3h45m42s}
  - {from: 5, to: 11, start: 3h46m56s, end: 3h59m24s}
  - {from: 11, to: 5, start: 5h17m47s, end: 5h27m44s}
  - {from: 5, to: 28, start: 3h49m15s, end: 3h56m18s}
  - {from: 5, to: 28, start: 5h40m33s, end: 5h47m2s}
  - {from: 28, to: 5, start: 6h36m56s, end: 7h4m22s}
