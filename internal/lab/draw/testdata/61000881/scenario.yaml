name: drawn-61000881
seed: 61000881
duration: 31h3m19s
drain: 144h0m0s
rough: true
