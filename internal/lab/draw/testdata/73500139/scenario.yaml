name: drawn-73500139
seed: 73500139
duration: 35h6m35s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
small:
  c0: 1
