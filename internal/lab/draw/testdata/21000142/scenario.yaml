name: drawn-21000142
seed: 21000142
duration: 4h16m17s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 2197505, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 1802421, kind: binary, replicas: 2, preinstalled: ["c2"]}
  - {name: a2, size: 1082516, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a3, size: 3700320, kind: binary, replicas: 3, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
small:
  c1: 1
