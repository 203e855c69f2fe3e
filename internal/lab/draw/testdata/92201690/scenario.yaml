name: drawn-92201690
seed: 92201690
duration: 3h54m48s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, hotfix: running, size: 85418, kind: binary, replicas: 1, preinstalled: ["c2"]}
  - {name: a1, hotfix: running, size: 2365292, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a2, hotfix: running, size: 3386149, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a3, hotfix: running, size: 2000000001, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 0
  c1: 1
  c2: 0
small:
  c2: 1
