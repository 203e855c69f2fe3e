name: drawn-41900607
seed: 41900607
duration: 1h20m25s
drain: 144h0m0s
rough: true
