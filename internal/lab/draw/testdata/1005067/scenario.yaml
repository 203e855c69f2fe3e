name: drawn-1005067
seed: 1005067
duration: 4h22m14s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1770864, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 53106, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a2, size: 56686, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
