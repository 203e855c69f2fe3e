name: drawn-92200407
seed: 92200407
duration: 5h8m14s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
small:
  c0: 1
