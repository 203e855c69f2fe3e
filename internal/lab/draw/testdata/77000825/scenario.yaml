name: drawn-77000825
seed: 77000825
duration: 14h16m54s
drain: 144h0m0s
rough: true
