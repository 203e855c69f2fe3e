name: drawn-91101152
seed: 91101152
duration: 8h41m46s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 9028518, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 4426268, kind: binary, replicas: 1, preinstalled: ["c1"]}
standbys:
  c0: 0
  c1: 1
