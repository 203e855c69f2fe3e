name: drawn-77000562
seed: 77000562
duration: 4h1m16s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 81806, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a1, size: 2000000001, kind: binary, replicas: 2, preinstalled: []}
  - {name: a2, size: 9110231, kind: binary, replicas: 2, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 2
small:
  c0: 2
