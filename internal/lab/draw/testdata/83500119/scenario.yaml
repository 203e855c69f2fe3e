name: drawn-83500119
seed: 83500119
duration: 5h19m5s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
small:
  c0: 2
