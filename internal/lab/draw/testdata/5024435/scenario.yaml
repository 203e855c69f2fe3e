name: drawn-5024435
seed: 5024435
duration: 3h25m37s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 7891246, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 2000000001, kind: binary, replicas: 1, preinstalled: []}
  - {name: a2, size: 2000000001, kind: binary, replicas: 3, preinstalled: []}
  - {name: a3, size: 82892, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
