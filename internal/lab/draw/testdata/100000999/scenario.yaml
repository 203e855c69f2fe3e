name: drawn-100000999
seed: 100000999
duration: 1h36m58s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 1
