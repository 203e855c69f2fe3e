name: drawn-73200332
seed: 73200332
duration: 6h44m11s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, hotfix: running, size: 516271, kind: binary, replicas: 1, preinstalled: ["c1"]}
  - {name: a1, size: 134235, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a2, size: 1217458, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a3, hotfix: running, size: 2000000001, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 0
  c1: 2
small:
  c0: 1
samples: true
