name: drawn-60013255
seed: 60013255
duration: 4h38m27s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 979770, kind: binary, replicas: 3, preinstalled: ["c1","c2"]}
  - {name: a1, size: 10109986, kind: binary, replicas: 1, preinstalled: ["c0"]}
  - {name: a2, size: 984465, kind: binary, replicas: 2, preinstalled: ["c0","c1"]}
standbys:
  c0: 0
  c1: 0
  c2: 0
