name: drawn-10000230
seed: 10000230
duration: 4h38m12s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3935533, kind: binary, replicas: 1, preinstalled: ["c1"]}
  - {name: a1, size: 87981, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a2, size: 74077, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a3, size: 2000000001, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 1
  c1: 2
