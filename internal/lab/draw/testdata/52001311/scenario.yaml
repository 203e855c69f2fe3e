name: drawn-52001311
seed: 52001311
duration: 2h56m29s
drain: 144h0m0s
rough: true
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c0: 1
  c2: 1
