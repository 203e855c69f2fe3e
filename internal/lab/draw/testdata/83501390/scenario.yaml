name: drawn-83501390
seed: 83501390
duration: 5h35m32s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 10265533, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 95000, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a2, size: 1029757, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
small:
  c1: 1
