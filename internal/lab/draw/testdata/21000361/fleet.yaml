ground: {node: 45}
relays:
  - {name: r0, node: 19, storage: 20441165}
clusters:
  - {name: c0, node: 39, machines: 6, quota: 2000000000}
  - {name: c1, node: 9, machines: 1, quota: 2000000000}
  - {name: c2, node: 4, machines: 3, quota: 2000000000}
