name: drawn-9200982
seed: 9200982
duration: 5h53m10s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 324120, kind: binary, replicas: 1, preinstalled: []}
  - {name: a1, size: 89481, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a2, size: 321482, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a3, size: 511348, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
small:
  c0: 1
