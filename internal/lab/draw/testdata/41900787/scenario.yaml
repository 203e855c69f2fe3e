name: drawn-41900787
seed: 41900787
duration: 7h26m21s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 0
  c2: 2
