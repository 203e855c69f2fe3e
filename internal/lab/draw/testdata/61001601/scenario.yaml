name: drawn-61001601
seed: 61001601
duration: 3h6m46s
drain: 144h0m0s
rough: true
small:
  c0: 2
  c2: 1
