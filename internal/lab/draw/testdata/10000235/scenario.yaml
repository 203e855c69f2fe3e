name: drawn-10000235
seed: 10000235
duration: 7h54m7s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1868903, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 2
  c2: 0
