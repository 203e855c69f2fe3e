name: drawn-1002898
seed: 1002898
duration: 3h2m4s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 154681, kind: binary, replicas: 1, preinstalled: ["c0"]}
