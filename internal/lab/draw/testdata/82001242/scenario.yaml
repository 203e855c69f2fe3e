name: drawn-82001242
seed: 82001242
duration: 8h24m59s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 239718, kind: binary, replicas: 3, preinstalled: ["c2"]}
  - {name: a1, size: 533913, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a2, size: 444794, kind: binary, replicas: 1, preinstalled: ["c0","c1"]}
  - {name: a3, size: 606843, kind: binary, replicas: 3, preinstalled: ["c0","c2"]}
standbys:
  c0: 1
  c1: 1
  c2: 0
