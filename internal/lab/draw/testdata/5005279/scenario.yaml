name: drawn-5005279
seed: 5005279
duration: 4h31m58s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 12817907, kind: binary, replicas: 3, preinstalled: ["c0","c1","c2"]}
  - {name: a1, size: 1494830, kind: binary, replicas: 1, preinstalled: ["c0","c2"]}
  - {name: a2, size: 19227961, kind: binary, replicas: 3, preinstalled: ["c1"]}
