name: drawn-83501935
seed: 83501935
duration: 5h51m34s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
