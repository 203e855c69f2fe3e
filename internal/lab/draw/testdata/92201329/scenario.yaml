name: drawn-92201329
seed: 92201329
duration: 6h37m12s
drain: 144h0m0s
rough: true
small:
  c2: 1
