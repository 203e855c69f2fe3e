name: drawn-731401363
seed: 731401363
duration: 36h59m22s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
  c1: 2
  c2: 1
