image: nginx:1.27
replicas: 2
message: All systems normal
