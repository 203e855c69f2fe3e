name: drawn-6016020
seed: 6016020
duration: 5h42m21s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 213306, kind: binary, replicas: 2, preinstalled: ["c0","c2"]}
  - {name: a1, size: 3091670, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
