name: drawn-3010192
seed: 3010192
duration: 8h2m30s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 8822161, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a1, size: 17415623, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a2, size: 426159, kind: binary, replicas: 2, preinstalled: []}
  - {name: a3, size: 2948687, kind: binary, replicas: 3, preinstalled: []}
