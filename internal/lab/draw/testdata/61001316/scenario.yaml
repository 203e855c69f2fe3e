name: drawn-61001316
seed: 61001316
duration: 3h10m34s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 105065, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 942819, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
  - {name: a2, size: 6648379, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 0
small:
  c2: 2
