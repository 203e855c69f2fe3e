name: drawn-12002328
seed: 12002328
duration: 5h34m15s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1619629, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a1, size: 685642, kind: binary, replicas: 3, preinstalled: []}
  - {name: a2, size: 60950, kind: binary, replicas: 2, preinstalled: []}
standbys:
  c0: 0
