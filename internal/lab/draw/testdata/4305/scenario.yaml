name: drawn-4305
seed: 4305
duration: 6h51m51s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1426096, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
  - {name: a1, size: 51081, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a2, size: 190342, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
  - {name: a3, size: 368980, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
