name: drawn-100010145
seed: 100010145
duration: 4h40m3s
drain: 144h0m0s
rough: true
