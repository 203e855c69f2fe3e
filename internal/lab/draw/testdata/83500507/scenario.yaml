name: drawn-83500507
seed: 83500507
duration: 1h47m15s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
small:
  c1: 1
