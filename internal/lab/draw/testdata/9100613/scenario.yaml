name: drawn-9100613
seed: 9100613
duration: 1h57m1s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 1
