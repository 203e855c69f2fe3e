name: drawn-77000365
seed: 77000365
duration: 1h44m41s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
small:
  c1: 2
