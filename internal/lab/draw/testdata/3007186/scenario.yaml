name: drawn-3007186
seed: 3007186
duration: 5h38m38s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 15720380, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 87313, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a2, size: 8082542, kind: binary, replicas: 2, preinstalled: ["c0"]}
