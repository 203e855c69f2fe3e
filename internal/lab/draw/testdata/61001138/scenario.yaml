name: drawn-1138
seed: 1138
duration: 3h20m41s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, hotfix: running, size: 373199, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, hotfix: running, size: 404488, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a2, size: 285593, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a3, size: 2190893, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 2
small:
  c0: 2
