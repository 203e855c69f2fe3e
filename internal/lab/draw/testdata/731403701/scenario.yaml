name: drawn-731403701
seed: 731403701
duration: 1h36m58s
drain: 144h0m0s
rough: true
standbys:
  c0: 2
  c1: 2
