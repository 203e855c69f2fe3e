name: drawn-50017863
seed: 50017863
duration: 3h47m29s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 10881720, kind: binary, replicas: 1, preinstalled: []}
  - {name: a1, size: 415383, kind: binary, replicas: 2, preinstalled: []}
  - {name: a2, size: 1775271, kind: binary, replicas: 1, preinstalled: ["c0"]}
standbys:
  c0: 0
