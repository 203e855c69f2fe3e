name: drawn-83500045
seed: 83500045
duration: 6h37m41s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 0
