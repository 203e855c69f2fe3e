name: drawn-100032187
seed: 100032187
duration: 1h18m56s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
