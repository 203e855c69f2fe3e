links:
  - {from: '*', to: '*', loss: 0.0294, burst: 8, corrupt: 0.0002, duplicate: 0.0031, reorder: 0.0090, mtu: 0}
outages:
  - {from: 16, to: 42, start: 1h42m45s, end: 1h59m26s}
  - {from: 16, to: 42, start: 2h40m22s, end: 2h53m41s}
  - {from: 30, to: 3, start: 6h12m35s, end: 6h31m50s}
ip: [{node: 3}, {node: 42}, {node: 8}, {node: 16}, {node: 30}]
downloads: []
