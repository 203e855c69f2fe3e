name: drawn-4400074
seed: 4400074
duration: 7h10m11s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 51139, kind: binary, replicas: 1, preinstalled: ["c1","c2"]}
  - {name: a1, size: 2000000001, kind: binary, replicas: 2, preinstalled: []}
  - {name: a2, size: 2253266, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
  - {name: a3, size: 573132, kind: binary, replicas: 2, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 1
  c2: 2
small:
  c0: 1
