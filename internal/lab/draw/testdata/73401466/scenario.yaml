name: drawn-73401466
seed: 73401466
duration: 3h36m22s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 106896, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 805818, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
  - {name: a2, size: 155798, kind: binary, replicas: 3, preinstalled: ["c1","c2"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c1: 2
  c2: 1
