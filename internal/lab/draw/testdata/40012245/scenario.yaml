name: drawn-40012245
seed: 40012245
duration: 3h1m6s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 557656, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 2000000001, kind: binary, replicas: 3, preinstalled: []}
  - {name: a2, size: 6953151, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 1
  c1: 0
