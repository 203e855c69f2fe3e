name: drawn-92201449
seed: 92201449
duration: 1h55m5s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
