name: practice
seed: 1
duration: 1h
drain: 0s
apps: []
