name: drawn-21000585
seed: 21000585
duration: 5h53m56s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 108498, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 1157069, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a2, size: 17503163, kind: binary, replicas: 2, preinstalled: ["c1"]}
  - {name: a3, size: 1843024, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 1
  c1: 1
