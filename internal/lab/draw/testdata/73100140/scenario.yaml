name: drawn-73100140
seed: 73100140
duration: 7h8m55s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, hotfix: running, size: 10607915, kind: binary, replicas: 2, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 1
  c2: 0
small:
  c0: 1
