name: drawn-53000734
seed: 53000734
duration: 6h49m8s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 723543, kind: binary, replicas: 1, preinstalled: ["c0"]}
standbys:
  c0: 1
  c1: 2
