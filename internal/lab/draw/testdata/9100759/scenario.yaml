name: drawn-9100759
seed: 9100759
duration: 4h27m30s
drain: 144h0m0s
rough: true
