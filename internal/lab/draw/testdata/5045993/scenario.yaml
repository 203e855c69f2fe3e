name: drawn-5045993
seed: 5045993
duration: 4h46m19s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 79108, kind: binary, replicas: 1, preinstalled: ["c0"]}
