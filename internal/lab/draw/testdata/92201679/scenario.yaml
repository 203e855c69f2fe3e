name: drawn-92201679
seed: 92201679
duration: 4h55m41s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
