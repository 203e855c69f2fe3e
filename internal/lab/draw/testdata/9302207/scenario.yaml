name: drawn-9302207
seed: 9302207
duration: 4h23m25s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 1
  c2: 0
small:
  c0: 2
  c2: 1
