name: drawn-3000687
seed: 3000687
duration: 3h21m26s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 10819282, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 10304728, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
  - {name: a2, size: 60349, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
