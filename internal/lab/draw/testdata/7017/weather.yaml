links:
  - {from: '*', to: '*', loss: 0.0045, burst: 7, corrupt: 0.0002, duplicate: 0.0121, reorder: 0.0190, mtu: 1280}
outages:
ip: [{node: 7}, {node: 11}, {node: 50}, {node: 23}, {node: 19}, {node: 5}]
downloads: []
