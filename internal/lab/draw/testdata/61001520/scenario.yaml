name: drawn-61001520
seed: 61001520
duration: 4h46m46s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 95450, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 3328315, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
small:
  c0: 1
  c1: 1
