name: drawn-50002272
seed: 50002272
duration: 4h8m7s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 67222, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 83797, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 1
