name: drawn-61001565
seed: 61001565
duration: 3h29m6s
drain: 144h0m0s
rough: true
