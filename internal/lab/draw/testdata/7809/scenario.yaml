name: drawn-7809
seed: 7809
duration: 4h28m53s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
