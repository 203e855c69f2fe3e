name: drawn-21000732
seed: 21000732
duration: 6h38m7s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 14247516, kind: binary, replicas: 3, preinstalled: []}
  - {name: a1, size: 1462634, kind: binary, replicas: 2, preinstalled: ["c1"]}
  - {name: a2, size: 76879, kind: binary, replicas: 1, preinstalled: ["c1","c2"]}
standbys:
  c0: 2
  c1: 0
  c2: 2
small:
  c1: 1
