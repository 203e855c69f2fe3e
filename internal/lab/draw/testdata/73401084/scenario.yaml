name: drawn-73401084
seed: 73401084
duration: 5h6m4s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 57124630, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
  - {name: a1, hotfix: running, size: 122987, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
standbys:
  c0: 1
  c1: 0
  c2: 0
small:
  c1: 2
