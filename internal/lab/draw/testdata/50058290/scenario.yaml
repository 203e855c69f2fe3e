name: drawn-50058290
seed: 50058290
duration: 4h19m13s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 85439, kind: binary, replicas: 3, preinstalled: []}
standbys:
  c0: 0
