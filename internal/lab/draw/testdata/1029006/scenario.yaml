name: drawn-1029006
seed: 1029006
duration: 4h30m41s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 763413, kind: binary, replicas: 2, preinstalled: []}
  - {name: a1, size: 2000000001, kind: binary, replicas: 1, preinstalled: []}
  - {name: a2, size: 6141226, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
