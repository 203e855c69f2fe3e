name: drawn-91101725
seed: 91101725
duration: 8h46m27s
drain: 144h0m0s
rough: true
