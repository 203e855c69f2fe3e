name: drawn-60046013
seed: 60046013
duration: 3h9m49s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1738567, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
  c1: 0
