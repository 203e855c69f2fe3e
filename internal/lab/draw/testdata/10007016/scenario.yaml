name: drawn-10007016
seed: 10007016
duration: 5h58m22s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 436936, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 727311, kind: binary, replicas: 3, preinstalled: ["c0"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
