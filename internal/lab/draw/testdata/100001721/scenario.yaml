name: drawn-100001721
seed: 100001721
duration: 1h56m15s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 2
  c2: 1
