name: drawn-1163
seed: 1163
duration: 3h17m55s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
