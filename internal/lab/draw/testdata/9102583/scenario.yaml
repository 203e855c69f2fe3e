name: drawn-9102583
seed: 9102583
duration: 29h19m25s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
