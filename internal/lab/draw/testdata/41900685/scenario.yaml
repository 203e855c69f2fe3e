name: drawn-41900685
seed: 41900685
duration: 3h51m20s
drain: 144h0m0s
rough: true
