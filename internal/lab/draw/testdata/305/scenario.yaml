name: drawn-305
seed: 305
duration: 24h56m48s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
