name: drawn-77001506
seed: 77001506
duration: 5h40m22s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 4147461, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 0
small:
  c1: 2
  c2: 2
