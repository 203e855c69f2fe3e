name: drawn-61000313
seed: 61000313
duration: 8h40m27s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
small:
  c0: 2
