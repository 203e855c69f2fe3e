name: drawn-900001711
seed: 900001711
duration: 3h13m58s
drain: 144h0m0s
rough: true
