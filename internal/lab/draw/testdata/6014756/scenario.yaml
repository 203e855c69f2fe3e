name: drawn-6014756
seed: 6014756
duration: 5h2m12s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1370206, kind: binary, replicas: 3, preinstalled: []}
  - {name: a1, size: 347622, kind: binary, replicas: 2, preinstalled: ["c1"]}
  - {name: a2, size: 3477816, kind: binary, replicas: 1, preinstalled: ["c1"]}
  - {name: a3, size: 2397419, kind: binary, replicas: 1, preinstalled: ["c0"]}
