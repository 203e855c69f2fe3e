name: drawn-92200593
seed: 92200593
duration: 5h56m17s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
