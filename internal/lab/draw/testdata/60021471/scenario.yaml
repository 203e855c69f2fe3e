name: drawn-60021471
seed: 60021471
duration: 5h48m45s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 326870, kind: binary, replicas: 3, preinstalled: []}
  - {name: a1, size: 10253161, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a2, size: 220910, kind: binary, replicas: 2, preinstalled: []}
  - {name: a3, size: 8876546, kind: binary, replicas: 1, preinstalled: ["c0"]}
standbys:
  c0: 0
