name: drawn-61001231
seed: 61001231
duration: 5h13m50s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
