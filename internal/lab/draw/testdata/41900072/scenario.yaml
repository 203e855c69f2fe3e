name: drawn-41900072
seed: 41900072
duration: 8h59m54s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3715921, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a1, size: 223758, kind: binary, replicas: 3, preinstalled: ["c1","c2"]}
  - {name: a2, size: 107434, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
  - {name: a3, size: 361750, kind: binary, replicas: 2, preinstalled: ["c0"]}
standbys:
  c0: 2
  c1: 2
  c2: 0
small:
  c2: 1
