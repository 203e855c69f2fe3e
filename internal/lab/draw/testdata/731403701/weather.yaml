links:
  - {from: '*', to: '*', loss: 0.0006, burst: 6, corrupt: 0.0002, duplicate: 0.0031, reorder: 0.0013, mtu: 0}
outages:
ip: [{node: 47}, {node: 44}, {node: 49}, {node: 19}]
downloads: []
