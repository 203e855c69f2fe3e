name: drawn-50048672
seed: 50048672
duration: 3h13m31s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1213786, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a1, size: 1997511, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
  c1: 0
