name: drawn-20007562
seed: 20007562
duration: 4h14m23s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 101708, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 50864, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a2, size: 305683, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 1
  c1: 0
