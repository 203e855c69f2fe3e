name: drawn-73400523
seed: 73400523
duration: 3h41m40s
drain: 144h0m0s
rough: true
