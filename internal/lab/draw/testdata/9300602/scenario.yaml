name: drawn-9300602
seed: 9300602
duration: 7h34m3s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 17103152, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c2: 2
