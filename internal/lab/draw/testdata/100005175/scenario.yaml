name: drawn-100005175
seed: 100005175
duration: 3h38m48s
drain: 144h0m0s
rough: true
