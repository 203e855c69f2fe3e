name: drawn-92200539
seed: 92200539
duration: 1h27m23s
drain: 144h0m0s
rough: true
