name: drawn-92201165
seed: 92201165
duration: 4h12m40s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 1
  c2: 1
