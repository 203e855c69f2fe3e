links: [{from: "*", to: "*", loss: 0.01, burst: 2, corrupt: 0.001}]
