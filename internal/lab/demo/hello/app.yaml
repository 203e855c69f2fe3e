apiVersion: lodestar/v1
kind: App
metadata:
  name: hello
spec:
  artifact: ./files
  command: [sh, hello.sh]
  replicas: 2
  rollout: {minHealthy: 1m}
