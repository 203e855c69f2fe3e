name: drawn-12001915
seed: 12001915
duration: 5h36m37s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1122470, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 8879953, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a2, size: 270420, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 1
