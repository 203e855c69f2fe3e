# Upgrades a cluster, a relay or the ground to the programs in ./bin:
#   lodestar deploy -f upgrade.yaml --cluster NAME
apiVersion: lodestar/v1
kind: App
metadata:
  name: lodestar
spec:
  runtime: lodestar
  artifact: ./bin
  command: [lodestar-linux-$ARCH]
  replicas: all
  # A site's first node must hear a neighbour, which may take until the next contact.
  rollout: {maxUnavailable: 5, minHealthy: 1m, deadline: 48h}
