# Debian's nginx, as the machines have it installed. The release holds the pages.
metadata: {name: web, version: "1"}
spec:
  targets: {clusters: [mars]}
  artifact: ./site
  replicas: 2
  discover: [web]
  env: {PATH: "/usr/sbin:/usr/bin"}
  files:
    nginx.conf: {file: ./nginx.conf}
  command: [nginx, -e, stderr, -p, ./, -c, $(LODESTAR_FILES)/nginx.conf]
  health: {http: /}
  stop: {signal: SIGQUIT}
  rollout: {maxUnavailable: 50%, deadline: 1h}
