ground: {node: 1}
relays:
  - {name: orbiter, node: 2, storage: 1GB}
clusters:
  - {name: mars, node: 3, machines: 3, quota: 1GB, labels: {planet: mars}}
