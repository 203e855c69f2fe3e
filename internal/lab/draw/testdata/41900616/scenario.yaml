name: drawn-41900616
seed: 41900616
duration: 3h16m23s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 184370, kind: binary, replicas: 1, preinstalled: []}
  - {name: a1, size: 1606148, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 1
small:
  c0: 2
