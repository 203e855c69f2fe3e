name: drawn-41900679
seed: 41900679
duration: 2h20m4s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
