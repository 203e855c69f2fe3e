name: drawn-26782
seed: 26782
duration: 3h34m31s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 283558, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 229291, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a2, size: 2000000001, kind: binary, replicas: 2, preinstalled: []}
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c0: 1
  c1: 2
