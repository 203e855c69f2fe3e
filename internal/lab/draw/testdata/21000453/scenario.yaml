name: drawn-21000453
seed: 21000453
duration: 7h4m53s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
small:
  c0: 1
