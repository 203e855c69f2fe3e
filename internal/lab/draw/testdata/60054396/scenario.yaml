name: drawn-60054396
seed: 60054396
duration: 3h56m49s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 477097, kind: binary, replicas: 1, preinstalled: []}
  - {name: a1, size: 17074322, kind: binary, replicas: 3, preinstalled: ["c2"]}
  - {name: a2, size: 16665010, kind: binary, replicas: 3, preinstalled: ["c1"]}
  - {name: a3, size: 81286, kind: binary, replicas: 2, preinstalled: ["c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 1
