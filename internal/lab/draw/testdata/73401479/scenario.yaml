name: drawn-73401479
seed: 73401479
duration: 1h57m3s
drain: 144h0m0s
rough: true
small:
  c0: 1
