name: drawn-5261
seed: 5261
duration: 7h20m28s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
