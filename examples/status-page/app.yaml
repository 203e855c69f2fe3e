# For a cluster with Kubernetes. `apply -f examples` passes over a chart's directory, so name this file:
#
#   mkdir -p release/images
#   helm template status-page . >release/page.yaml
#   docker save -o release/images/nginx.tar nginx:1.27
#   lodestar apply -f app.yaml
metadata: {name: status-page}
spec:
  targets: {clusters: [mars]}
  runtime: kubernetes
  artifact: ./release
  rollout: {deadline: 5h}
