name: drawn-73401743
seed: 73401743
duration: 2h35m35s
drain: 144h0m0s
rough: true
