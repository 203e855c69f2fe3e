name: drawn-50058300
seed: 50058300
duration: 4h8m23s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 5389880, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 0
