name: drawn-2040
seed: 2040
duration: 4h47m23s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 216475, kind: binary, replicas: 1, preinstalled: ["c2"]}
  - {name: a1, size: 181492, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a2, size: 351113, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 1
  c2: 0
small:
  c0: 1
