name: drawn-12002182
seed: 12002182
duration: 3h17m54s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 8517774, kind: binary, replicas: 2, preinstalled: ["c0"]}
  - {name: a1, size: 253324, kind: binary, replicas: 2, preinstalled: []}
standbys:
  c0: 0
small:
  c0: 2
