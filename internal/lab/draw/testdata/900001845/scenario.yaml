name: drawn-900001845
seed: 900001845
duration: 4h31m54s
drain: 144h0m0s
rough: true
