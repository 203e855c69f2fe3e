name: drawn-1109
seed: 1109
duration: 3h29m3s
drain: 144h0m0s
rough: true
standbys:
  c0: 2
  c1: 0
  c2: 1
