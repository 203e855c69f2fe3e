name: drawn-5497
seed: 5497
duration: 4h19m29s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 0
  c2: 1
