name: drawn-52000080
seed: 52000080
duration: 4h17m32s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 66133, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a1, size: 5855241, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a2, size: 933654, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
small:
  c1: 1
