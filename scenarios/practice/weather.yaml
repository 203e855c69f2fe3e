links:
  - {from: "*", to: "*", loss: 0.002, burst: 2}
