name: drawn-53000270
seed: 53000270
duration: 8h56m54s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 18926023, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 1
  c1: 0
small:
  c1: 2
