name: drawn-92201269
seed: 92201269
duration: 2h38m14s
drain: 144h0m0s
rough: true
