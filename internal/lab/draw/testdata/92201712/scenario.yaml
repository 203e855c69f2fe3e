name: drawn-92201712
seed: 92201712
duration: 7h40m15s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 2901215, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 2
