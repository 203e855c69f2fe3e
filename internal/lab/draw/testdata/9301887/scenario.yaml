name: drawn-9301887
seed: 9301887
duration: 14h4m43s
drain: 144h0m0s
rough: true
small:
  c1: 1
