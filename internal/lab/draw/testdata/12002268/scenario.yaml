name: drawn-12002268
seed: 12002268
duration: 8h47m51s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 4629346, kind: binary, replicas: 1, preinstalled: ["c0"]}
standbys:
  c0: 0
