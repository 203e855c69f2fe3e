links:
  - {from: '*', to: '*', loss: 0.0033, burst: 7, corrupt: 0.0002, duplicate: 0.0009, reorder: 0.0020, mtu: 0}
outages:
ip: [{node: 32}, {node: 11}, {node: 19}, {node: 48}]
downloads: []
