name: drawn-4300013
seed: 4300013
duration: 15h32m16s
drain: 144h0m0s
rough: true
small:
  c2: 2
