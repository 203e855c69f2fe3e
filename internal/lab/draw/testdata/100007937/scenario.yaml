name: drawn-100007937
seed: 100007937
duration: 2h46m53s
drain: 144h0m0s
rough: true
