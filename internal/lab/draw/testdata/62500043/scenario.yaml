name: drawn-62500043
seed: 62500043
duration: 23h58m37s
drain: 144h0m0s
rough: true
