name: drawn-16100021
seed: 16100021
duration: 16h27m47s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
small:
  c0: 1
