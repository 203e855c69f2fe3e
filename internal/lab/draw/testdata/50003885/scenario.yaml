name: drawn-50003885
seed: 50003885
duration: 4h46m23s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 12222369, kind: binary, replicas: 3, preinstalled: ["c0"]}
  - {name: a1, size: 14862242, kind: binary, replicas: 1, preinstalled: ["c0"]}
standbys:
  c0: 2
