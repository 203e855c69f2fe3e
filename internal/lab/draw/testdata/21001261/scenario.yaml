name: drawn-21001261
seed: 21001261
duration: 3h44m14s
drain: 12h0m0s
rough: true
standbys:
  c0: 0
small:
  c0: 1
