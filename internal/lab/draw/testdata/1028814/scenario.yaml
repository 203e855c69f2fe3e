name: drawn-1028814
seed: 1028814
duration: 6h9m10s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 4433174, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 8911965, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
