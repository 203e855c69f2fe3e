name: drawn-9200092
seed: 9200092
duration: 3h45m31s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 14114127, kind: binary, replicas: 2, preinstalled: []}
  - {name: a1, size: 2771151, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a2, size: 11319089, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a3, size: 4888058, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 1
small:
  c0: 1
