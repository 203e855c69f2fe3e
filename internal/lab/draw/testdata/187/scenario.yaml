name: drawn-187
seed: 187
duration: 3h17m35s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
