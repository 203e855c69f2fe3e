name: drawn-9500655
seed: 9500655
duration: 1h52m47s
drain: 144h0m0s
rough: true
small:
  c2: 2
