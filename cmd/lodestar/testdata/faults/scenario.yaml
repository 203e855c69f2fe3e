name: faults
seed: 1
duration: 20m
drain: 5h40m
apps:
  - {name: beacon, size: 300000, kind: tree, replicas: 2, preinstalled: [mars]}
  - {name: notes, size: 100000, kind: binary, replicas: 1}
