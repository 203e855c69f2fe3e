name: drawn-73400921
seed: 73400921
duration: 3h47m35s
drain: 144h0m0s
rough: true
