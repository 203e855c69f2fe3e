name: drawn-60100021
seed: 60100021
duration: 10h51m1s
drain: 144h0m0s
rough: true
standbys:
  c0: 2
  c1: 0
  c2: 0
