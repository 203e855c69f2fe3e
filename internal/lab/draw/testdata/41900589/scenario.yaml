name: drawn-41900589
seed: 41900589
duration: 37h56m52s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
