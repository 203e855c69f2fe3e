name: drawn-77000261
seed: 77000261
duration: 6h14m12s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 2
