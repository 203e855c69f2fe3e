name: drawn-11000945
seed: 11000945
duration: 2h52m56s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c1: 1
