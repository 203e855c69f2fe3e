name: drawn-9410654
seed: 9410654
duration: 7h41m8s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1356729, kind: binary, replicas: 1, preinstalled: ["c0","c2"]}
  - {name: a1, size: 1437309, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
  - {name: a2, size: 185632, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a3, size: 1608580, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 0
small:
  c1: 2
