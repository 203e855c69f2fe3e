name: drawn-52001296
seed: 52001296
duration: 4h20m13s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 2212889, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 1203490, kind: binary, replicas: 3, preinstalled: ["c1","c2"]}
  - {name: a2, size: 2000000001, kind: binary, replicas: 1, preinstalled: []}
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c0: 1
