name: drawn-9300397
seed: 9300397
duration: 5h49m41s
drain: 144h0m0s
rough: true
small:
  c0: 2
