name: drawn-21000704
seed: 21000704
duration: 5h25m30s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 513962, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
  c1: 0
small:
  c1: 1
