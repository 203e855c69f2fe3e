name: drawn-3019261
seed: 3019261
duration: 3h22m16s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 609902, kind: binary, replicas: 3, preinstalled: ["c2"]}
  - {name: a1, size: 773877, kind: binary, replicas: 1, preinstalled: ["c1","c2"]}
  - {name: a2, size: 16342015, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a3, size: 2000000001, kind: binary, replicas: 2, preinstalled: []}
