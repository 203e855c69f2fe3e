name: drawn-92201204
seed: 92201204
duration: 5h29m6s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 16007186, kind: binary, replicas: 3, preinstalled: []}
  - {name: a1, hotfix: running, size: 121853, kind: binary, replicas: 2, preinstalled: []}
  - {name: a2, size: 1598430, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a3, hotfix: running, size: 8060606, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
