name: drawn-77000968
seed: 77000968
duration: 4h42m54s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1074361, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 2
small:
  c1: 1
