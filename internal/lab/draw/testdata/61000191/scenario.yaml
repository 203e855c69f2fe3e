name: drawn-61000191
seed: 61000191
duration: 2h54m14s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 1
  c2: 0
small:
  c0: 2
