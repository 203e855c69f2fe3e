name: drawn-20008328
seed: 20008328
duration: 7h41m43s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3759155, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 344401, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a2, size: 4657882, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
