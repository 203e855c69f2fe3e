name: drawn-61001335
seed: 61001335
duration: 6h37m17s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 2
