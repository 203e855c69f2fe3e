name: drawn-21000361
seed: 21000361
duration: 2h9m58s
drain: 144h0m0s
rough: true
standbys:
  c0: 2
  c1: 0
  c2: 1
small:
  c1: 1
