name: drawn-50003555
seed: 50003555
duration: 3h43m16s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1331175, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 2475588, kind: binary, replicas: 2, preinstalled: ["c1"]}
  - {name: a2, size: 1658625, kind: binary, replicas: 2, preinstalled: []}
  - {name: a3, size: 5054725, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
