name: drawn-93025915
seed: 93025915
duration: 5h2m59s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3915160, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 112814, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a2, size: 4779176, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
