name: drawn-52001830
seed: 52001830
duration: 6h26m12s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 1508188, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 110276, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
standbys:
  c0: 0
  c1: 2
  c2: 2
small:
  c0: 1
