name: drawn-100002437
seed: 100002437
duration: 5h16m59s
drain: 144h0m0s
rough: true
standbys:
  c0: 1
