links:
  - {from: '*', to: '*', loss: 0.0201, burst: 3, corrupt: 0.0002, duplicate: 0.0051, reorder: 0.0032, mtu: 0}
outages:
ip: [{node: 42}, {node: 9}, {node: 34}, {node: 31}, {node: 20}, {node: 46}, {node: 29}]
downloads: []
