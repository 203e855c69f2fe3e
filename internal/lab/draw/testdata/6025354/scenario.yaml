name: drawn-6025354
seed: 6025354
duration: 4h33m20s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 552393, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 3132055, kind: binary, replicas: 2, preinstalled: ["c0"]}
