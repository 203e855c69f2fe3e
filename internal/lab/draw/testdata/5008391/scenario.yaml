name: drawn-5008391
seed: 5008391
duration: 3h44m14s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 94684, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
  - {name: a1, size: 3418744, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
