name: drawn-5012440
seed: 5012440
duration: 3h34m37s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 166827, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 5689122, kind: binary, replicas: 2, preinstalled: []}
  - {name: a2, size: 61588, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a3, size: 19365294, kind: binary, replicas: 3, preinstalled: ["c0"]}
