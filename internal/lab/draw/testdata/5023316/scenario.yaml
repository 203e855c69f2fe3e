name: drawn-5023316
seed: 5023316
duration: 5h56m24s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 5899307, kind: binary, replicas: 1, preinstalled: ["c1"]}
