name: drawn-1010130
seed: 1010130
duration: 8h18m59s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 70536, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a1, size: 7671369, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
