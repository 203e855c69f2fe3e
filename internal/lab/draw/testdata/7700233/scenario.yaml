name: drawn-7700233
seed: 7700233
duration: 6h14m21s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 1
