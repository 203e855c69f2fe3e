name: drawn-50008419
seed: 50008419
duration: 8h2m36s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 7246855, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a1, size: 8276446, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a2, size: 438572, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a3, size: 13127455, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
