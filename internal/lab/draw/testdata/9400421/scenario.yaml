name: drawn-9400421
seed: 9400421
duration: 7h8m29s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 2
  c2: 0
small:
  c2: 1
