name: drawn-10000266
seed: 10000266
duration: 7h10m25s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 15553310, kind: binary, replicas: 1, preinstalled: ["c1","c2"]}
standbys:
  c0: 2
  c1: 2
  c2: 0
