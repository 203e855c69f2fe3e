name: drawn-41900588
seed: 41900588
duration: 8h38m26s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1996975, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 8777922, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a2, size: 2699684, kind: binary, replicas: 1, preinstalled: ["c1"]}
  - {name: a3, size: 15531687, kind: binary, replicas: 2, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 1
