name: drawn-77000427
seed: 77000427
duration: 5h36m10s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
