name: drawn-7310299
seed: 7310299
duration: 2h51m27s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 1
