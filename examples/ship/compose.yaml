# A ship's telemetry. Sensors publish to Mosquitto, Node-RED keeps each one's last
# reading, Prometheus stores their history, and nginx shows that on port 8080.
# Each ship has its own password for the broker, in keys/SHIP. See docs/compose.md.
services:
  broker:
    image: eclipse-mosquitto:2.0
    entrypoint:
      - sh
      - -c
      - >-
        umask 077 &&
        echo "sensors:$$(cat /run/secrets/password)" > /tmp/passwords &&
        mosquitto_passwd -U /tmp/passwords &&
        exec mosquitto -c /mosquitto/config/mosquitto.conf
    user: "1883"
    ports: ["1883:1883"]
    secrets: [password]
    volumes:
      - ./mosquitto.conf:/mosquitto/config/mosquitto.conf:ro
      - messages:/mosquitto/data
    healthcheck:
      test: mosquitto_pub -u sensors -P "$$(cat /run/secrets/password)" -t health -n

  flows:
    image: nodered/node-red:4.0
    depends_on: [broker]
    expose: [1880]
    secrets: [password]
    volumes:
      - readings:/data
      - ./flows.json:/data/flows.json:ro
      - ./flows_cred.json:/data/flows_cred.json:ro
      - ./settings.js:/data/settings.js:ro
    healthcheck:
      test: wget -qO /dev/null http://127.0.0.1:1880/metrics

  history:
    image: prom/prometheus:v2.53.0
    command: [--config.file=/etc/prometheus/prometheus.yml, --storage.tsdb.path=/prometheus, --storage.tsdb.retention.time=90d]
    depends_on: [flows]
    expose: [9090]
    volumes:
      - ./prometheus.conf:/etc/prometheus/prometheus.yml:ro
      - samples:/prometheus
    healthcheck:
      test: wget -qO /dev/null http://127.0.0.1:9090/-/ready

  bridge:
    image: nginx:1.26
    depends_on: [history]
    ports: ["8080:80"]
    volumes:
      - ./nginx.conf:/etc/nginx/conf.d/default.conf:ro
    healthcheck:
      test: curl -fs http://127.0.0.1/-/ready

secrets:
  password:
    file: keys/${SHIP:?name a ship}

volumes:
  messages:
  readings:
  samples:
