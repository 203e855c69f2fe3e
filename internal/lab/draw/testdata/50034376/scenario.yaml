name: drawn-50034376
seed: 50034376
duration: 3h3m2s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 4688886, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 10381247, kind: binary, replicas: 2, preinstalled: ["c0","c2"]}
  - {name: a2, size: 187865, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
standbys:
  c0: 0
  c1: 2
  c2: 2
