ground: {node: 1}
relays:
  - {name: orbiter, node: 2, storage: 1GB}
clusters:
  - {name: mars, node: 3, machines: 3, quota: 1GB, labels: {ring: main}}
  - {name: moon, node: 4, machines: 3, quota: 1GB, labels: {ring: canary}}
