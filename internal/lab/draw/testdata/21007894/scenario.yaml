name: drawn-21007894
seed: 21007894
duration: 5h15m4s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 2382069, kind: binary, replicas: 2, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 2
