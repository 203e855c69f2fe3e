name: drawn-7836
seed: 7836
duration: 5h42m19s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 109885, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a1, size: 11427877, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 2
