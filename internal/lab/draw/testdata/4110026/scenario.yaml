name: drawn-4110026
seed: 4110026
duration: 3h2m0s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 4941484, kind: binary, replicas: 3, preinstalled: []}
  - {name: a1, size: 53449, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a2, size: 11645867, kind: binary, replicas: 1, preinstalled: []}
  - {name: a3, size: 344467, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 1
