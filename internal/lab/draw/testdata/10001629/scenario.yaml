name: drawn-10001629
seed: 10001629
duration: 7h40m2s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 3464647, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 2
  c2: 0
