name: drawn-7017
seed: 7017
duration: 2h16m0s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 0
  c2: 0
small:
  c1: 1
  c2: 2
