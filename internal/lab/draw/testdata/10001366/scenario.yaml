name: drawn-10001366
seed: 10001366
duration: 4h3m59s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 90093, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 1
