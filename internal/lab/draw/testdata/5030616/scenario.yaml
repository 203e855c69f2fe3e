name: drawn-5030616
seed: 5030616
duration: 3h4m3s
drain: 72h0m0s
rough: true
apps:
  - {name: a0, size: 538520, kind: binary, replicas: 3, preinstalled: ["c0","c1"]}
  - {name: a1, size: 785748, kind: binary, replicas: 2, preinstalled: ["c1","c2"]}
  - {name: a2, size: 728065, kind: binary, replicas: 1, preinstalled: ["c0","c1","c2"]}
  - {name: a3, size: 50602, kind: binary, replicas: 2, preinstalled: ["c0","c2"]}
