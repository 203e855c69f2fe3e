name: drawn-1004336
seed: 1004336
duration: 4h11m32s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 14555463, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
