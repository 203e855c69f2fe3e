name: drawn-84700431
seed: 84700431
duration: 4h56m31s
drain: 144h0m0s
rough: true
small:
  c0: 1
