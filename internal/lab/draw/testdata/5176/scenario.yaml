name: drawn-5176
seed: 5176
duration: 6h28m22s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3348185, kind: binary, replicas: 1, preinstalled: []}
  - {name: a1, size: 5870811, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a2, size: 670024, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a3, size: 254396, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 1
