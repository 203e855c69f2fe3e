name: drawn-4400015
seed: 4400015
duration: 2h47m42s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c0: 1
  c2: 1
