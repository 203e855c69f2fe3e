name: drawn-60001382
seed: 60001382
duration: 3h49m15s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 2245214, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 2
