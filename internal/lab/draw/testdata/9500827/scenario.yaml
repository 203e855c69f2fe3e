name: drawn-9500827
seed: 9500827
duration: 2h17m44s
drain: 144h0m0s
rough: true
small:
  c0: 1
  c1: 1
