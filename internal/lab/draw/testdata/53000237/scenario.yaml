name: drawn-53000237
seed: 53000237
duration: 5h59m15s
drain: 144h0m0s
rough: true
