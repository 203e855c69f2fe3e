name: drawn-61000437
seed: 61000437
duration: 2h10m20s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
small:
  c1: 2
