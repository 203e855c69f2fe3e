name: drawn-84700054
seed: 84700054
duration: 7h31m8s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 627535, kind: binary, replicas: 2, preinstalled: ["c1"]}
  - {name: a1, size: 911436, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a2, size: 3088064, kind: binary, replicas: 1, preinstalled: ["c1"]}
  - {name: a3, size: 12996756, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 2
  c1: 0
small:
  c1: 2
