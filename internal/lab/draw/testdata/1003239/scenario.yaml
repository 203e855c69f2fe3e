name: drawn-1003239
seed: 1003239
duration: 8h23m43s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 7478976, kind: binary, replicas: 3, preinstalled: ["c1","c2"]}
  - {name: a1, size: 176569, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a2, size: 5047325, kind: binary, replicas: 3, preinstalled: ["c2"]}
  - {name: a3, size: 68700, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
