name: drawn-83501785
seed: 83501785
duration: 2h47m44s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 1
small:
  c0: 2
