name: drawn-3007846
seed: 3007846
duration: 3h38m24s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 194251, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
