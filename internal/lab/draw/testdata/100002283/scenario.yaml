name: drawn-100002283
seed: 100002283
duration: 2h20m3s
drain: 144h0m0s
rough: true
