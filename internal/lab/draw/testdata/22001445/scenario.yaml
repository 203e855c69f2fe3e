name: drawn-22001445
seed: 22001445
duration: 29h52m10s
drain: 144h0m0s
rough: true
