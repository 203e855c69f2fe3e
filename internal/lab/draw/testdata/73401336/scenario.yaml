name: drawn-73401336
seed: 73401336
duration: 4h27m20s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, hotfix: running, size: 2417978, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a1, hotfix: running, size: 2000000001, kind: binary, replicas: 1, preinstalled: []}
  - {name: a2, size: 258037, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a3, size: 124486, kind: binary, replicas: 1, preinstalled: ["c0","c2"]}
standbys:
  c0: 1
  c1: 0
  c2: 1
small:
  c1: 2
