name: drawn-50005470
seed: 50005470
duration: 3h22m55s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 263266, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 555110, kind: binary, replicas: 3, preinstalled: []}
  - {name: a2, size: 380143, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
