name: drawn-423
seed: 423
duration: 7h31m0s
drain: 144h0m0s
rough: true
