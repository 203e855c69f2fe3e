name: drawn-60001443
seed: 60001443
duration: 3h38m51s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 77111, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 415542, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 1
  c1: 1
  c2: 0
