name: drawn-50008962
seed: 50008962
duration: 3h51m2s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 120569, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 10597593, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a2, size: 2000000001, kind: binary, replicas: 1, preinstalled: []}
standbys:
  c0: 0
  c1: 0
