name: drawn-22000824
seed: 22000824
duration: 7h19m16s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 785774, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 0
  c1: 1
small:
  c0: 1
